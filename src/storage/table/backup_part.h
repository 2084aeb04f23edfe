#pragma once

// The directory that holds one data node's part of a backup: a binary COPY of its record table, and
// the segment files that these records name. Either mppctl or the node itself writes it. Functions
// throw Error or std::filesystem::filesystem_error.

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/shard.h"

struct evp_md_ctx_st;

namespace mpp {

struct FileSummary {
  uint64_t byte_count = 0;
  std::string sha256;

  bool operator==(const FileSummary&) const = default;
};

class FileSummarizer {
 public:
  FileSummarizer();
  void add_bytes(std::string_view bytes);
  FileSummary finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> digest_;
  uint64_t byte_count_ = 0;
};

FileSummary summarize_bytes(std::string_view bytes);
FileSummary summarize_file(const std::filesystem::path& path);

// The path of each file, relative to the part, and its byte count.
using PartFileSizes = std::vector<std::pair<std::string, uint64_t>>;

// Returns the segment files that the records in `part_directory` name. Throws if a record, or a
// segment that is stored in its record, is damaged.
PartFileSizes list_part_segments(const std::filesystem::path& part_directory);

// Returns the complete replicas that the records in `part_directory` hold.
std::set<ShardReplica> list_part_replicas(const std::filesystem::path& part_directory);

// Creates the part, or continues an unfinished one. Calls `write_records` with the path of the
// records, and keeps only the node's own and those of `shard_ids`. Removes the segment files that
// these do not name, and returns all files of the part.
PartFileSizes begin_backup_part(
    const std::filesystem::path& part_directory, const std::set<ShardId>& shard_ids,
    absl::FunctionRef<void(const std::filesystem::path&)> write_records);

struct StoredFile {
  FileSummary summary;
  // Whether the bytes are those of the base backup or of an interrupted attempt.
  bool is_reused = false;
};

// Makes a file that begin_backup_part() has returned durable, and verifies a segment's checksums.
// A segment's name is never used for other bytes, so an intact copy of that name in the part is
// kept if the name has a checksum, and one at `base_path`, unless that is empty, is
// hard-linked. Otherwise `copy_source` is called with the path to write.
StoredFile store_part_file(const std::filesystem::path& part_directory,
                           const std::filesystem::path& base_path, const std::string& relative_path,
                           absl::FunctionRef<void(const std::filesystem::path&)> copy_source);

}  // namespace mpp
