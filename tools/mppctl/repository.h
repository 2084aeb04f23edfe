#pragma once

// The backups of one cluster below a URL. README.md has the layout, and the rules that let backups
// and their expiry run concurrently.

#include <absl/functional/function_ref.h>
#include <absl/time/time.h>

#include "formats/object_store.h"
#include "mppctl/backup_files.h"

namespace mppctl {

inline constexpr std::string_view kObjectDirectory = "objects/";
inline constexpr std::string_view kPointDirectory = "points/";
inline constexpr std::string_view kUploadDirectory = "uploads/";
// Ends the name of an object whose bytes are compressed.
inline constexpr std::string_view kCompressedSuffix = ".zst";
inline constexpr size_t kTransferThreadCount = 16;
// After this time, the expiry takes an upload for dead, and the upload fails if it is not.
inline constexpr absl::Duration kUploadLifetime = absl::Hours(7 * 24);

// An object is missing, or does not have the content that its name says.
class DamagedBackup : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One complete backup.
struct RestorePoint {
  std::string name;
  Manifest manifest;
  // By the paths of the manifest, the objects whose concatenation is the file.
  std::map<std::string, std::vector<std::string>> file_objects;
};

// Throws unless `text` has a date, a time and a zone. `option_name` is for the error.
absl::Time parse_time(const std::string& text, std::string_view option_name);
// The names of points sort by their times.
std::string format_point_name(absl::Time time);
// Returns the time in the format of Manifest::consistent_at.
std::string format_point_time(const std::string& name);
absl::Time get_point_time(const std::string& name);

// Throws if the variables have no keys.
mpp::StoreAccess require_store_environment();

// Thread-safe.
class Repository {
 public:
  Repository(std::string url, mpp::StoreAccess access);

  // Without a final slash.
  [[nodiscard]] const std::string& get_url() const { return url_; }
  [[nodiscard]] std::string get_url(std::string_view directory, std::string_view name) const;
  [[nodiscard]] const mpp::StoreAccess& get_access() const { return access_; }
  [[nodiscard]] mpp::ObjectStore& get_store() const { return *store_; }

  // In ascending order. The paths are relative to `directory`.
  [[nodiscard]] std::vector<mpp::InputFile> list_entries(std::string_view directory) const;
  [[nodiscard]] std::vector<std::string> list_names(std::string_view directory) const;
  // Returns nullopt if it is absent.
  [[nodiscard]] std::optional<std::string> read_entry(std::string_view directory,
                                                      std::string_view name) const;
  void write_entry(std::string_view directory, std::string_view name, std::string_view bytes) const;

  // Passes the uncompressed bytes to `consume`, and then verifies them.
  void read_object(const std::string& name,
                   absl::FunctionRef<void(std::string_view)> consume) const;
  // Leaves the files out.
  [[nodiscard]] RestorePoint read_point_header(const std::string& name) const;
  // Adds the files that these objects of an index list.
  void read_index(const std::vector<std::string>& index_objects, RestorePoint& point) const;
  // Returns the last point that is not later than `time`. Throws if there is none.
  [[nodiscard]] RestorePoint read_point(absl::Time time) const;
  void write_point_header(const RestorePoint& point) const;

 private:
  std::string url_;
  mpp::StoreAccess access_;
  std::unique_ptr<mpp::ObjectStore> store_;
};

// Returns the contents of the index objects of `point`. Most are those of the preceding point.
std::vector<std::string> format_index(const RestorePoint& point);

// Calls `function` for each index, on up to kTransferThreadCount threads. Stops at an exception.
void run_transfers(size_t count, absl::FunctionRef<void(size_t)> function);

}  // namespace mppctl
