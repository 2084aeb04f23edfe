#include "storage/encoding/segment_bytes.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <numeric>
#include <system_error>
#include <vector>

#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {
namespace {

// Smaller files are copied, which is faster and saves entries of vm.max_map_count.
constexpr size_t kMinMappedByteCount = size_t{64} << 10;
// The kernel truncates a longer request to the device's read-ahead size, by default this one.
constexpr size_t kMaxPrefetchBytes = size_t{128} << 10;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// MADV_POPULATE_READ, which older C libraries do not define.
constexpr int kPopulateReadAdvice = 22;

[[noreturn]] void throw_io_error(std::string_view action, std::string_view name) {
  throw_error(sqlstate::kIoError, "could not {} {}: {}", action, name,
              std::generic_category().message(errno));
}

int64_t get_nanoseconds(timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

}  // namespace

SegmentBytes::SegmentBytes(std::string bytes) : buffer_(std::move(bytes)) {
  const size_t byte_count = buffer_.size();
  buffer_.resize(byte_count + kPackedPaddingBytes);
  buffer_.shrink_to_fit();
  bytes_ = {buffer_.data(), byte_count};
}

SegmentBytes::SegmentBytes(const std::filesystem::path& path)
    : path_(path), name_(fmt::format("segment file \"{}\"", path.native())) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw_io_error("open", name_);
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  struct stat status{};
  if (fstat(descriptor, &status) != 0) throw_io_error("stat", name_);
  inode_ = status.st_ino;
  modification_time_ = get_nanoseconds(status.st_mtim);
  const auto byte_count = static_cast<size_t>(status.st_size);
  byte_count < kMinMappedByteCount ? read_file(descriptor, byte_count)
                                   : map_file(descriptor, byte_count);
}

SegmentBytes::~SegmentBytes() {
  if (mapped_byte_count_ > 0) munmap(mapped_region_, mapped_byte_count_);
}

void SegmentBytes::read_file(int descriptor, size_t byte_count) {
  buffer_.resize(byte_count + kPackedPaddingBytes);
  for (size_t offset = 0; offset < byte_count;) {
    const ssize_t count = read(descriptor, buffer_.data() + offset, byte_count - offset);
    if (count < 0 && errno != EINTR) throw_io_error("read", name_);
    if (count == 0) throw_corruption(name_, "it was truncated while it was read");
    if (count > 0) offset += count;
  }
  bytes_ = {buffer_.data(), byte_count};
}

void SegmentBytes::map_file(int descriptor, size_t byte_count) {
  // Pages wholly past the end of a file raise SIGBUS, so anonymous memory supplies the padding.
  const size_t padded_byte_count = byte_count + kPackedPaddingBytes + kHugePageBytes;
  void* region = mmap(nullptr, padded_byte_count, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (region == MAP_FAILED) throw_io_error("map", name_);
  absl::Cleanup unmap = [&] { munmap(region, padded_byte_count); };
  // At an aligned address, the kernel maps large folios of the page cache with huge pages.
  char* address =
      static_cast<char*>(region) + -reinterpret_cast<uintptr_t>(region) % kHugePageBytes;
  if (mmap(address, byte_count, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    throw_io_error("map", name_);
  }
  std::move(unmap).Cancel();
  bytes_ = {address, byte_count};
  mapped_region_ = region;
  mapped_byte_count_ = padded_byte_count;
}

uint32_t SegmentBytes::check_generation() const {
  if (mapped_byte_count_ == 0) return 1;
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  if (check_time_.load(std::memory_order_relaxed) == get_nanoseconds(now)) return generation_;
  // A mapping stays intact if its file is removed or replaced.
  if (struct stat status{}; stat(path_.c_str(), &status) == 0 && status.st_ino == inode_) {
    if (static_cast<size_t>(status.st_size) < bytes_.size()) {
      throw_corruption(name_, fmt::format("it was truncated from {} to {} bytes", bytes_.size(),
                                          status.st_size));
    }
    const int64_t modification_time = get_nanoseconds(status.st_mtim);
    if (modification_time_.exchange(modification_time) != modification_time) ++generation_;
  }
  check_time_.store(get_nanoseconds(now), std::memory_order_relaxed);
  return generation_;
}

std::span<char> SegmentBytes::get_pages(std::string_view section) const {
  if (mapped_byte_count_ == 0 || section.empty()) return {};
  const size_t offset = section.data() - bytes_.data();
  char* start = const_cast<char*>(bytes_.data());
  return {start + offset - offset % getpagesize(),
          start + std::min(bytes_.size(), offset + section.size() + kPackedPaddingBytes)};
}

void SegmentBytes::prefetch(std::string_view section) const {
  const std::span<char> pages = get_pages(section);
  for (size_t offset = 0; offset < pages.size(); offset += kMaxPrefetchBytes) {
    madvise(&pages[offset], std::min(kMaxPrefetchBytes, pages.size() - offset), MADV_WILLNEED);
  }
}

bool SegmentBytes::try_populate(std::string_view section) const {
  const std::span<char> pages = get_pages(section);
  // Kernels before Linux 5.14 return EINVAL.
  return pages.empty() || madvise(pages.data(), pages.size(), kPopulateReadAdvice) == 0 ||
         errno != EFAULT;
}

void SegmentBytes::load_section(std::string_view section) const {
  prefetch(section);
  if (try_populate(section)) return;
  throw_error(sqlstate::kIoError,
              "could not read {} bytes at offset {} of {}: the disk returned an error, or the "
              "file was truncated",
              section.size(), section.data() - bytes_.data(), name_);
}

bool SegmentBytes::is_in_memory(std::string_view section) const {
  const std::span<char> pages = get_pages(section);
  const size_t page_size = getpagesize();
  std::vector<unsigned char> states((pages.size() + page_size - 1) / page_size);
  if (pages.empty() || mincore(pages.data(), pages.size(), states.data()) != 0) return true;
  return (std::reduce(states.begin(), states.end(), uint8_t{1}, std::bit_and<uint8_t>()) & 1) != 0;
}

void SegmentBytes::set_random_access(bool is_random) const {
  if (mapped_byte_count_ == 0 || is_access_random_.exchange(is_random) == is_random) return;
  madvise(const_cast<char*>(bytes_.data()), bytes_.size(), is_random ? MADV_RANDOM : MADV_NORMAL);
}

}  // namespace mpp
