#include "execution/spill_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>
#include <utility>
#include <vector>

#include "common/batch_codec.h"
#include "common/error.h"
#include "storage/encoding/column_format.h"

namespace mpp {
namespace {

// Each stalled join or aggregation keeps dozens of files.
constexpr size_t kMaxTotalBufferBytes = size_t{4} << 20;
constinit std::atomic<size_t> total_buffer_bytes = 0;

// PostgreSQL's base backups skip files with this prefix.
std::string make_file_name_prefix() { return fmt::format("pgsql_tmp{}.mpp", getpid()); }

class DiskSpillFile final : public SpillFile {
 public:
  DiskSpillFile(const SpillDirectory& directory, size_t buffer_bytes)
      : reservation_(directory), max_buffer_bytes_(buffer_bytes) {
    static std::atomic<uint64_t> next_file_number = 0;
    path_ = directory.get_path() / (make_file_name_prefix() + std::to_string(next_file_number++));
  }
  ~DiskSpillFile() override {
    total_buffer_bytes -= buffered_byte_count_;
    if (is_created_) unlink(path_.c_str());
  }

  size_t write_batch(const Batch& batch) override {
    encode_batch(batch, buffer_);
    return finish_frame();
  }

  void write_bytes(std::string_view bytes) override {
    buffer_ += bytes;
    finish_frame();
  }

  bool read_batch(Batch& batch) override {
    return next_frame_index_ < frames_.size() && read_batch_at(next_frame_index_++, batch);
  }

  bool read_batch_at(size_t batch_index, Batch& batch) const override {
    if (batch_index >= frames_.size()) return false;
    batch = decode_batch(read_bytes_at(batch_index));
    return true;
  }

  [[nodiscard]] std::string read_bytes_at(size_t index) const override {
    const Frame frame = frames_[index];
    if (frame.offset >= written_byte_count_)
      return buffer_.substr(frame.offset - written_byte_count_, frame.byte_count);
    std::string bytes(frame.byte_count, '\0');
    transfer("read", O_RDONLY, frame.byte_count, [&](int descriptor, size_t offset) {
      return pread(descriptor, bytes.data() + offset, frame.byte_count - offset,
                   static_cast<off_t>(frame.offset + offset));
    });
    if (compute_checksum(bytes) != frame.checksum) {
      throw_error(sqlstate::kDataCorrupted, "checksum mismatch in spill file \"{}\" at offset {}",
                  path_.native(), frame.offset);
    }
    return bytes;
  }

  void rewind() override { next_frame_index_ = 0; }

 private:
  struct Frame {
    size_t offset;
    size_t byte_count;
    uint32_t checksum;
  };

  // Records the bytes that were appended to the buffer as a frame, and returns their number.
  size_t finish_frame() {
    const size_t begin_offset = std::exchange(buffered_byte_count_, buffer_.size());
    const std::string_view bytes = std::string_view(buffer_).substr(begin_offset);
    const size_t total_bytes = total_buffer_bytes += bytes.size();
    frames_.push_back({written_byte_count_ + begin_offset, bytes.size(), compute_checksum(bytes)});
    if (buffer_.size() >= max_buffer_bytes_ || total_bytes > kMaxTotalBufferBytes) flush_buffer();
    return frames_.back().byte_count;
  }

  void flush_buffer() {
    reservation_.add_bytes(buffer_.size());
    const int flags = std::exchange(is_created_, true) ? O_WRONLY : O_WRONLY | O_CREAT | O_TRUNC;
    transfer("write", flags, buffer_.size(), [&](int descriptor, size_t offset) {
      return pwrite(descriptor, buffer_.data() + offset, buffer_.size() - offset,
                    static_cast<off_t>(written_byte_count_ + offset));
    });
    written_byte_count_ += buffer_.size();
    total_buffer_bytes -= std::exchange(buffered_byte_count_, 0);
    std::string().swap(buffer_);
  }

  // Repeats transfer_part(descriptor, bytes done) until `byte_count` bytes are done.
  template <typename Function>
  void transfer(std::string_view action, int flags, size_t byte_count,
                Function transfer_part) const {
    const int descriptor = open(path_.c_str(), flags | O_CLOEXEC, 0600);
    if (descriptor < 0) throw_io_error("open", errno);
    const absl::Cleanup close_file = [descriptor] { close(descriptor); };
    for (size_t offset = 0; offset < byte_count;) {
      const ssize_t count = transfer_part(descriptor, offset);
      if (count < 0 && errno == EINTR) continue;
      if (count <= 0) throw_io_error(action, count == 0 ? EIO : errno);
      offset += count;
    }
  }

  [[noreturn]] void throw_io_error(std::string_view action, int error_number) const {
    const bool is_disk_full = error_number == ENOSPC || error_number == EDQUOT;
    throw_error(is_disk_full ? sqlstate::kDiskFull : sqlstate::kIoError,
                "could not {} spill file \"{}\": {}", action, path_.native(),
                std::generic_category().message(error_number));
  }

  SpillReservation reservation_;
  size_t max_buffer_bytes_;
  std::filesystem::path path_;
  bool is_created_ = false;
  size_t written_byte_count_ = 0;
  std::string buffer_;
  // The size of the frames in `buffer_`.
  size_t buffered_byte_count_ = 0;
  std::vector<Frame> frames_;
  size_t next_frame_index_ = 0;
};

}  // namespace

std::unique_ptr<SpillFile> SpillFile::create(const SpillDirectory& directory, size_t buffer_bytes) {
  return std::make_unique<DiskSpillFile>(directory, buffer_bytes);
}

void remove_process_spill_files(const std::filesystem::path& directory) {
  const std::string prefix = make_file_name_prefix();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) unlink(entry->path().c_str());
  }
}

}  // namespace mpp
