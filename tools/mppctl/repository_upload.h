#pragma once

#include <mutex>
#include <set>

#include "mppctl/connection.h"
#include "mppctl/repository.h"

namespace mppctl {

// Returns the parts of a segment file's name that are equal on all replicas.
std::string get_segment_identity(const fs::path& path);

// Adds one point to a repository. It stores only what the newest point, its base, lacks.
class RepositoryUpload {
 public:
  // `state_path` is a local file by which the next upload resumes this one after a failure.
  // `last_point` may be one that this process has written, which then need not be read and checked.
  // Throws if the repository belongs to another cluster.
  RepositoryUpload(const Repository& repository, std::string cluster_id, fs::path state_path,
                   std::optional<RestorePoint> last_point);

  // Throws if the store does not answer, or if the expiry has given this upload up.
  void check_is_registered() const;
  // Adds the segment at `path` of the backup if the base has it. Thread-safe, as is the next.
  std::optional<mpp::FileSummary> try_reuse_segment(const std::string& path, uint64_t byte_count);
  // Makes the data node upload the segment.
  mpp::FileSummary upload_segment(Connection& node, const std::string& path);
  // Uploads the manifest's other files from `directory`, and then the point.
  RestorePoint finish_point(Manifest manifest, const fs::path& directory);
  [[nodiscard]] uint64_t get_uploaded_byte_count() const { return uploaded_byte_count_; }

 private:
  void register_upload();
  void load_base(const std::string& name);
  // Returns the name of an object with `bytes`.
  std::string store_chunk(std::string_view bytes);
  std::vector<std::string> store_file(const fs::path& path);

  const Repository& repository_;
  const std::string cluster_id_;
  const fs::path state_path_;
  // Begins the names of the new objects.
  std::string upload_id_;
  // Has no name and no files for the first point.
  RestorePoint base_;
  std::map<std::string, std::string> base_paths_by_identity_;
  // Whether an earlier attempt may have stored segments under `upload_id_`.
  bool is_resumed_ = false;
  std::atomic<uint64_t> uploaded_byte_count_ = 0;
  // Guards the remaining members.
  std::mutex mutex_;
  // The objects of the base and of this upload, by the end of their names.
  std::map<std::string, std::string> chunks_;
  // The segments of this upload, by identity.
  std::map<std::string, mpp::FileSummary> uploaded_segments_;
  std::map<std::string, std::vector<std::string>> file_objects_;
};

}  // namespace mppctl
