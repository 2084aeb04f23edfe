#include "storage/files/segment_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "common/error.h"
#include "common/fault_point.h"
#include "common/log.h"
#include "common/memory_headroom.h"
#include "storage/files/row_id_file.h"
#include "storage/io/segment_source.h"

namespace mpp {
namespace {

[[noreturn]] void throw_file_error(std::string_view action, const std::filesystem::path& path) {
  const int code = errno;
  throw_error(code == ENOSPC || code == EDQUOT ? sqlstate::kDiskFull : sqlstate::kIoError,
              "could not {} \"{}\": {}", action, path.string(),
              std::generic_category().message(code));
}

void write_and_sync(const std::filesystem::path& path, int open_flags, std::string_view bytes) {
  const int descriptor = open(path.c_str(), open_flags | O_CLOEXEC, 0600);
  if (descriptor < 0) throw_file_error("open", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  while (!bytes.empty()) {
    const ssize_t written_count = write(descriptor, bytes.data(), bytes.size());
    if (written_count < 0) throw_file_error("write", path);
    bytes.remove_prefix(written_count);
  }
  if (fsync(descriptor) != 0) throw_file_error("fsync", path);
}

}  // namespace

std::string SegmentFiles::make_file_name(StorageId storage_id) {
  return fmt::format("{:x}-{:x}-{}{}", storage_id, options_.incarnation, next_file_number_++,
                     kSegmentFileExtension);
}

std::shared_ptr<const Segment> SegmentFiles::create_file(
    const std::string& file_name, std::string_view bytes,
    std::optional<uint64_t> intact_byte_count) {
  // Concurrent writes must not each count on the same free space.
  const uint64_t pending_byte_count = pending_write_bytes_ += bytes.size();
  const absl::Cleanup end_write = [&] { pending_write_bytes_ -= bytes.size(); };
  check_free_space(pending_byte_count);
  absl::Cleanup remove_partial_file = [&] { remove_file(file_name); };
  absl::Cleanup note_failure = [&] { has_write_failed_ = true; };
  write_and_sync(options_.directory / file_name, O_WRONLY | O_CREAT | O_EXCL, bytes);
  std::move(note_failure).Cancel();
  write_and_sync(options_.directory, O_RDONLY | O_DIRECTORY, {});
  // From here on, a failure releases the file.
  std::shared_ptr<const Segment> segment =
      open_file(file_name, intact_byte_count.value_or(bytes.size()));
  std::move(remove_partial_file).Cancel();
  hit_fault_point("segment_file_written");
  return segment;
}

std::shared_ptr<const Segment> SegmentFiles::link_file(const std::string& file_name,
                                                       const std::filesystem::path& path) {
  const std::filesystem::path link_path = options_.directory / file_name;
  if (link(path.c_str(), link_path.c_str()) != 0) throw_file_error("link", path);
  // From here on, a failure releases the file.
  std::shared_ptr<const Segment> segment =
      open_file(file_name, std::filesystem::file_size(link_path));
  // The salvaged file may be one that a crash has left unsynced.
  write_and_sync(link_path, O_RDONLY, {});
  write_and_sync(options_.directory, O_RDONLY | O_DIRECTORY, {});
  return segment;
}

std::shared_ptr<const Segment> SegmentFiles::clone_file(const std::string& file_name,
                                                        const std::string& source_name,
                                                        uint64_t byte_count) {
  const std::filesystem::path source_path = options_.directory / source_name;
  if (link(source_path.c_str(), (options_.directory / file_name).c_str()) != 0)
    throw_file_error("link", source_path);
  // From here on, a failure releases the file.
  std::shared_ptr<const Segment> segment = open_file(file_name, byte_count);
  if (is_unrepaired(source_name)) mark_unrepaired(file_name);
  // A segment with consecutive row ids has no such file.
  std::error_code ignored;
  if (!options_.row_id_directory.empty())
    std::filesystem::create_hard_link(get_row_id_path(source_name), get_row_id_path(file_name),
                                      ignored);
  return segment;
}

void SegmentFiles::sync_directories() const {
  write_and_sync(options_.directory, O_RDONLY | O_DIRECTORY, {});
  if (std::filesystem::exists(options_.row_id_directory))
    write_and_sync(options_.row_id_directory, O_RDONLY | O_DIRECTORY, {});
}

uint64_t SegmentFiles::measure_usable_bytes() const {
  // A failure gives the maximum; is_unwritable() reports such a directory.
  std::error_code ignored;
  const uint64_t free_byte_count = std::filesystem::space(options_.directory, ignored).available;
  return free_byte_count - std::min(free_byte_count, options_.reserved_disk_bytes);
}

bool SegmentFiles::is_unwritable() const {
  std::error_code ignored;
  if (!has_write_failed_ && std::filesystem::exists(options_.directory, ignored)) return false;
  const std::filesystem::path path = options_.directory / "trial_write";
  const absl::Cleanup remove_trial_file = [&] { std::filesystem::remove(path, ignored); };
  try {
    write_and_sync(path, O_WRONLY | O_CREAT, "0");
    has_write_failed_ = false;
    return false;
  } catch (const Error& error) {
    return error.get_info().sqlstate != sqlstate::kDiskFull;
  }
}

std::shared_ptr<const Segment> SegmentFiles::open_file(const std::string& file_name,
                                                       uint64_t byte_count) const {
  std::shared_ptr<const Segment> segment = Segment::open_file(
      options_.directory / file_name,
      [this, file_name](const Error& error) {
        damage_report_.mark_damaged(file_name, error.what());
      },
      byte_count);
  damage_report_.add_file(file_name, byte_count);
  report_if_unrepaired(file_name);
  const Segment* pointer = segment.get();
  return {pointer, [this, file_name, segment = std::move(segment)](const Segment*) mutable {
            segment.reset();
            // The records of several tables can name one file, and each opens it.
            if (damage_report_.remove_file(file_name)) options_.release_file(file_name);
          }};
}

void SegmentFiles::mark_unrepaired(const std::string& file_name) {
  unrepaired_files_.add_file(file_name);
  report_if_unrepaired(file_name);
}

void SegmentFiles::report_if_unrepaired(const std::string& file_name) const {
  if (!is_unrepaired(file_name)) return;
  damage_report_.mark_damaged(
      file_name, fmt::format("segment file \"{}\" is corrupt, and no replica could supply its rows",
                             file_name));
}

void SegmentFiles::mark_intact(const std::string& file_name) const {
  // In the other order, the file would count as newly damaged in between.
  damage_report_.mark_intact(file_name);
  unrepaired_files_.remove_file(file_name);
}

std::string SegmentFiles::read_verified_file(const std::string& file_name) const {
  const SegmentSource source(
      options_.directory / file_name,
      {.report_damage =
           [&](const Error& error) { damage_report_.mark_damaged(file_name, error.what()); },
       .expected_byte_count = damage_report_.get_byte_count(file_name)});
  return source.run_verification([&] {
    std::string bytes(source.read_range({0, source.measure_size()}).get_view());
    verify_segment_bytes(bytes, std::string(source.get_name()));
    return bytes;
  });
}

std::vector<std::string> SegmentFiles::list_other_files(
    const std::set<std::string>& file_names) const {
  std::vector<std::string> other_names;
  for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
    std::string file_name = entry.path().filename();
    if (file_name.ends_with(kSegmentFileExtension) && !file_names.contains(file_name)) {
      other_names.push_back(std::move(file_name));
    }
  }
  return other_names;
}

std::filesystem::path SegmentFiles::get_row_id_path(const std::string& file_name) const {
  return (options_.row_id_directory / file_name).replace_extension(".rowids");
}

void SegmentFiles::save_row_ids(const std::string& file_name,
                                std::span<const RowId> known_row_ids) const {
  if (options_.row_id_directory.empty()) return;
  try {
    write_and_sync(get_row_id_path(file_name), O_WRONLY | O_CREAT | O_TRUNC,
                   encode_row_id_file(options_.directory / file_name, known_row_ids));
    write_and_sync(options_.row_id_directory, O_RDONLY | O_DIRECTORY, {});
  } catch (const Error& error) {
    write_log(fmt::format("could not save the row ids of \"{}\": {}", file_name, error.what()));
  }
}

std::vector<RowId> SegmentFiles::load_row_ids(const std::string& file_name) const {
  return read_row_id_file(get_row_id_path(file_name), file_name);
}

void SegmentFiles::remove_auxiliary_files(const std::string& file_name) const {
  unrepaired_files_.remove_file(file_name);
  std::error_code ignored;
  if (!options_.row_id_directory.empty())
    std::filesystem::remove(get_row_id_path(file_name), ignored);
}

void SegmentFiles::remove_file(const std::string& file_name) const {
  // This order leaves no row id file behind: a start finds only orphaned segment files.
  remove_auxiliary_files(file_name);
  std::error_code error;
  std::filesystem::remove(options_.directory / file_name, error);
  // The next start tries again.
  if (error) write_log(fmt::format("could not remove \"{}\": {}", file_name, error.message()));
}

void SegmentFiles::salvage_files(std::span<const std::string> file_names) {
  for (const std::string& file_name : file_names) remove_auxiliary_files(file_name);
  salvaged_files_.add_files(file_names);
}

void SegmentFiles::check_free_space(uint64_t byte_count) const {
  // Small segments stay in memory.
  check_memory_headroom(byte_count);
  if (options_.reserved_disk_bytes == 0) return;
  // No disk can write kMarginByteCount within kMeasurementPeriod. If that much was free at the last
  // measurement, small writes therefore skip the system call for that period.
  constexpr uint64_t kMaxSmallByteCount = 4096;
  constexpr uint64_t kMarginByteCount = uint64_t{2} << 30;
  constexpr std::chrono::milliseconds kMeasurementPeriod{100};
  const auto now = std::chrono::steady_clock::now();
  if (byte_count <= kMaxSmallByteCount && now < ample_space_deadline_.load()) return;
  const uint64_t free_byte_count = std::filesystem::space(options_.directory).available;
  if (free_byte_count >= options_.reserved_disk_bytes + kMarginByteCount) {
    ample_space_deadline_ = now + kMeasurementPeriod;
  }
  if (free_byte_count < options_.reserved_disk_bytes + byte_count) {
    throw Error(sqlstate::kDiskFull,
                fmt::format("the disk of \"{}\" is full", options_.directory.string()),
                fmt::format("{} bytes are free; the write needs {}, and {} are reserved.",
                            free_byte_count, byte_count, options_.reserved_disk_bytes),
                "Free disk space, or drop or truncate a table.");
  }
}

}  // namespace mpp
