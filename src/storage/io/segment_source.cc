#include "storage/io/segment_source.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "storage/io/buffer_arena.h"

namespace mpp {
namespace {

// The kernel truncates a longer request to the device's read-ahead size, by default this one.
constexpr uint64_t kMaxPrefetchBytes = uint64_t{128} << 10;
constexpr uint64_t kDirectAlignment = 4096;

}  // namespace

class SegmentSource::OpenFile {
 public:
  explicit OpenFile(const SegmentSource& source)
      : descriptor(open(source.path_.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (descriptor < 0) source.throw_io_error("open");
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { close(descriptor); }

  const int descriptor;
};

void throw_corruption(std::string_view source_name, std::string_view problem) {
  throw_error(sqlstate::kDataCorrupted, "{} is corrupt: {}", source_name, problem);
}

SegmentSource::SegmentSource(const std::filesystem::path& path, FileOptions options)
    : path_(path), name_(fmt::format("segment file \"{}\"", path_)), options_(std::move(options)) {}

SegmentSource::SegmentSource(std::string_view bytes, std::string name) : name_(std::move(name)) {
  const auto buffer = std::make_shared_for_overwrite<char[]>(bytes.size() + kSourcePaddingBytes);
  std::fill_n(std::ranges::copy(bytes, buffer.get()).out, kSourcePaddingBytes, 0);
  window_ = {{buffer, buffer.get()}, bytes.size()};
}

void SegmentSource::report_damage(const Error& error) const {
  if (options_.report_damage) options_.report_damage(error);
}

void SegmentSource::throw_io_error(std::string_view action) const {
  const int code = errno;
  const ErrorInfo info{
      std::string(sqlstate::kIoError),
      fmt::format("could not {} {}: {}", action, name_, std::generic_category().message(code))};
  // A shortage of descriptors or memory says nothing about the file.
  if (code != EMFILE && code != ENFILE && code != ENOMEM) report_damage(Error(info));
  throw Error(info);
}

uint64_t SegmentSource::measure_size() const {
  if (is_in_memory()) return window_offset_ + window_.byte_count;
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0) throw_io_error("open");
  if (options_.expected_byte_count != 0 &&
      std::cmp_not_equal(status.st_size, options_.expected_byte_count)) {
    throw_corruption(name_, fmt::format("it has {} bytes instead of {}; it may be truncated",
                                        status.st_size, options_.expected_byte_count));
  }
  return status.st_size;
}

SharedBytes SegmentSource::read_range(ByteRange range, bool bypasses_page_cache) const {
  if (is_in_memory()) {
    return SharedBytes{{window_.data, window_.data.get() + (range.offset - window_offset_)},
                       range.byte_count};
  }
  const OpenFile file(*this);
  bypasses_page_cache |= options_.bypasses_page_cache;
  const uint64_t alignment = bypasses_page_cache ? kDirectAlignment : 1;
  if (bypasses_page_cache) fcntl(file.descriptor, F_SETFL, O_DIRECT);
  // Read-ahead would fetch up to megabytes of other columns.
  posix_fadvise(file.descriptor, 0, 0, POSIX_FADV_RANDOM);

  const uint64_t skipped_count = range.offset % alignment;
  const uint64_t needed_count = skipped_count + range.byte_count;
  const uint64_t requested_count = (needed_count + alignment - 1) / alignment * alignment;
  const auto buffer = allocate_segment_buffer(requested_count + alignment + kSourcePaddingBytes);
  char* const start = buffer.get() + -reinterpret_cast<uintptr_t>(buffer.get()) % alignment;
  for (uint64_t read_count = 0; read_count < needed_count;) {
    const ssize_t count = pread(file.descriptor, start + read_count, requested_count - read_count,
                                static_cast<off_t>(range.offset - skipped_count + read_count));
    if (count > 0) {
      read_count += count;
    } else if (count == 0) {
      throw_corruption(name_, fmt::format("it is truncated to fewer than {} bytes",
                                          range.offset + range.byte_count));
    } else if (errno != EINTR) {
      throw_io_error("read");
    }
  }
  std::fill_n(start + needed_count, kSourcePaddingBytes, 0);
  return SharedBytes{{buffer, start + skipped_count}, range.byte_count};
}

std::shared_ptr<const SegmentSource> SegmentSource::read_window(ByteRange range) const {
  auto source = std::make_shared<SegmentSource>(*this);
  source->window_ = read_range(range);
  source->window_offset_ = range.offset;
  return source;
}

void SegmentSource::prefetch_range(ByteRange range) const {
  if (is_in_memory() || range.byte_count == 0) return;
  const OpenFile file(*this);
  for (uint64_t offset = 0; offset < range.byte_count; offset += kMaxPrefetchBytes) {
    posix_fadvise(file.descriptor, static_cast<off_t>(range.offset + offset),
                  static_cast<off_t>(std::min(kMaxPrefetchBytes, range.byte_count - offset)),
                  POSIX_FADV_WILLNEED);
  }
}

}  // namespace mpp
