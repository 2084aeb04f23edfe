#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "storage/files/salvaged_files.h"
#include "storage/files/scrubber.h"
#include "storage/files/unrepaired_files.h"
#include "storage/io/damage_report.h"
#include "storage/segment.h"

namespace mpp {

struct SegmentFileOptions {
  std::filesystem::path directory;
  // See row_id_file.h. If it is empty, no such files are written.
  std::filesystem::path row_id_directory;
  // Makes file names differ from those of earlier runs.
  uint64_t incarnation = 0;
  // New rows are refused while less is free, because PostgreSQL cannot survive a full WAL disk.
  uint64_t reserved_disk_bytes = 0;
  // Called, on any thread, when the last reference to a file's segment is gone. The file may be
  // removed once the current record changes are flushed.
  std::function<void(std::string file_name)> release_file;
  ScrubOptions scrub;
};

// The segment directory. Thread-safe. It must outlive the segments that it returns.
class SegmentFiles {
 public:
  explicit SegmentFiles(SegmentFileOptions options)
      : options_(std::move(options)),
        salvaged_files_(options_.directory),
        unrepaired_files_(options_.directory),
        scrubber_(options_.directory, damage_report_, options_.scrub,
                  std::bind_front(&SegmentFiles::mark_intact, this)) {}

  std::string make_file_name(StorageId storage_id);
  // Writes and syncs the file. Throws Error, with kDiskFull if space is short.
  // `intact_byte_count` is the size of the segment, if `bytes` are a damaged copy of it.
  std::shared_ptr<const Segment> create_file(const std::string& file_name, std::string_view bytes,
                                             std::optional<uint64_t> intact_byte_count = {});
  // Like create_file(), but makes a hard link to the file at `path`, which needs no space.
  std::shared_ptr<const Segment> link_file(const std::string& file_name,
                                           const std::filesystem::path& path);
  // Links the segment file `source_name`, which is in use, and its row id file. The caller must
  // call sync_directories() before a record names `file_name`.
  std::shared_ptr<const Segment> clone_file(const std::string& file_name,
                                            const std::string& source_name, uint64_t byte_count);
  void sync_directories() const;
  [[nodiscard]] std::shared_ptr<const Segment> open_file(const std::string& file_name,
                                                         uint64_t byte_count) const;
  // Returns the segment files that are not in `file_names`.
  [[nodiscard]] std::vector<std::string> list_other_files(
      const std::set<std::string>& file_names) const;
  // Writes the row id file of an existing segment file. A failure is only logged.
  void save_row_ids(const std::string& file_name, std::span<const RowId> known_row_ids = {}) const;
  // Returns the row id at each position, as save_row_ids() has stored it. Throws Error.
  [[nodiscard]] std::vector<RowId> load_row_ids(const std::string& file_name) const;
  // Also removes the row id file.
  void remove_file(const std::string& file_name) const;
  // Moves the files to SalvagedFiles, and removes their row id files.
  void salvage_files(std::span<const std::string> file_names);
  // Throws Error(kDiskFull) unless `byte_count` more bytes leave the reserve free.
  void check_free_space(uint64_t byte_count) const;
  // Returns the free bytes beyond the reserve.
  [[nodiscard]] uint64_t measure_usable_bytes() const;
  // Returns whether the directory is missing, or create_file() has failed with an I/O error and a
  // trial write still does. May wait for the disk.
  [[nodiscard]] bool is_unwritable() const;

  // Returns the files in use in which a read or the scrubber has found damage.
  [[nodiscard]] std::vector<DamagedFile> list_damaged_files() const {
    return damage_report_.list_damaged_files();
  }
  // Returns the bytes of an intact file. Otherwise reports the damage and throws Error.
  [[nodiscard]] std::string read_verified_file(const std::string& file_name) const;

  // Reports a file in use as damaged, also after a restart, until the scrubber finds it intact. See
  // UnrepairedFiles. Throws Error.
  void mark_unrepaired(const std::string& file_name);
  [[nodiscard]] bool is_unrepaired(const std::string& file_name) const {
    return unrepaired_files_.has_file(file_name);
  }

  SalvagedFiles& get_salvaged_files() { return salvaged_files_; }

 private:
  [[nodiscard]] std::filesystem::path get_row_id_path(const std::string& file_name) const;
  // Removes the row id file and the marker of UnrepairedFiles.
  void remove_auxiliary_files(const std::string& file_name) const;
  void report_if_unrepaired(const std::string& file_name) const;
  void mark_intact(const std::string& file_name) const;

  SegmentFileOptions options_;
  SalvagedFiles salvaged_files_;
  mutable UnrepairedFiles unrepaired_files_;
  mutable DamageReport damage_report_;
  Scrubber scrubber_;
  std::atomic<uint64_t> next_file_number_ = 0;
  mutable std::atomic<bool> has_write_failed_ = false;
  // The size of the files that create_file() is writing.
  std::atomic<uint64_t> pending_write_bytes_ = 0;
  // Until then, small writes rely on the last measurement of the free space.
  mutable std::atomic<std::chrono::steady_clock::time_point> ample_space_deadline_;
};

}  // namespace mpp
