#include "execution/load/local_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "execution/spill_file.h"

namespace mpp {
namespace {

[[noreturn]] void throw_open_error(const std::string& path, int error_number) {
  throw_error(get_file_sqlstate(error_number), "could not open file \"{}\" for reading: {}", path,
              std::generic_category().message(error_number));
}

InputFile describe_file(std::string path, const struct stat& status) {
  return {std::move(path), static_cast<uint64_t>(status.st_size),
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec, status.st_ino};
}

class LocalFileReader final : public FileReader {
 public:
  LocalFileReader(int descriptor, InputFile file)
      : descriptor_(descriptor), file_(std::move(file)) {}
  LocalFileReader(const LocalFileReader&) = delete;
  ~LocalFileReader() override { close(descriptor_); }

  [[nodiscard]] uint64_t get_byte_count() const override { return file_.byte_count; }

  size_t read_bytes(char* buffer, size_t capacity) override {
    const size_t byte_count = read_at(offset_, capacity, buffer);
    offset_ += byte_count;
    return byte_count;
  }

  void read_range(uint64_t offset, size_t byte_count, char* buffer) override {
    for (size_t total = 0; total < byte_count;) {
      const size_t count = read_at(offset + total, byte_count - total, buffer + total);
      if (count == 0) throw_changed_file(file_.path);
      total += count;
    }
  }

  void check_version() const {
    if (struct stat status;
        fstat(descriptor_, &status) != 0 || describe_file(file_.path, status) != file_) {
      throw_changed_file(file_.path);
    }
  }

 private:
  size_t read_at(uint64_t offset, size_t capacity, char* buffer) const {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(pread(descriptor_, buffer, capacity, static_cast<off_t>(offset)));
    if (byte_count < 0) {
      throw_error(sqlstate::kIoError, "could not read file \"{}\": {}", file_.path,
                  std::generic_category().message(errno));
    }
    check_version();
    return byte_count;
  }

  const int descriptor_;
  const InputFile file_;
  uint64_t offset_ = 0;
};

class SpooledFileReader final : public FileReader {
 public:
  SpooledFileReader(InputStream& input, const SpillDirectory& directory)
      : file_(SpillFile::create(directory)) {
    block_.resize(kBlockBytes);
    for (size_t filled_count = kBlockBytes; filled_count == kBlockBytes;) {
      filled_count = 0;
      while (filled_count < kBlockBytes) {
        const size_t count = input.read_bytes(&block_[filled_count], kBlockBytes - filled_count);
        if (count == 0) break;
        filled_count += count;
      }
      if (filled_count > 0) file_->write_bytes({block_.data(), filled_count});
      byte_count_ += filled_count;
    }
  }

  [[nodiscard]] uint64_t get_byte_count() const override { return byte_count_; }

  size_t read_bytes(char* buffer, size_t capacity) override {
    const size_t byte_count = std::min(capacity, byte_count_ - offset_);
    read_range(std::exchange(offset_, offset_ + byte_count), byte_count, buffer);
    return byte_count;
  }

  void read_range(uint64_t offset, size_t byte_count, char* buffer) override {
    for (size_t total = 0; total < byte_count;) {
      if (const size_t index = (offset + total) / kBlockBytes; index != block_index_) {
        block_ = file_->read_bytes_at(index);
        block_index_ = index;
      }
      total += block_.copy(buffer + total, byte_count - total, (offset + total) % kBlockBytes);
    }
  }

 private:
  static constexpr size_t kBlockBytes = size_t{128} << 10;

  const std::unique_ptr<SpillFile> file_;
  uint64_t byte_count_ = 0;
  uint64_t offset_ = 0;
  std::string block_;
  std::optional<size_t> block_index_;
};

}  // namespace

std::string_view get_file_sqlstate(int error_number) {
  switch (error_number) {
    case ENOENT:
      return kUndefinedFileSqlstate;
    case EACCES:
    case EPERM:
      return sqlstate::kInsufficientPrivilege;
    case EISDIR:
    case ENOTDIR:
      return "42809";
    case ENOSPC:
      return sqlstate::kDiskFull;
    default:
      return sqlstate::kIoError;
  }
}

InputFile inspect_local_file(std::string path) {
  struct stat status;
  if (access(path.c_str(), R_OK) != 0 || stat(path.c_str(), &status) != 0)
    throw_open_error(path, errno);
  if (!S_ISREG(status.st_mode))
    throw_error(get_file_sqlstate(EISDIR), "\"{}\" is not a regular file", path);
  return describe_file(std::move(path), status);
}

std::unique_ptr<FileReader> open_local_file(const InputFile& file) {
  // Without O_NONBLOCK, a FIFO that has replaced the file would block.
  const int descriptor = open(file.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_open_error(file.path, errno);
  auto reader = std::make_unique<LocalFileReader>(descriptor, file);
  reader->check_version();
  return reader;
}

std::unique_ptr<FileReader> adopt_local_file(int descriptor, std::string path) {
  struct stat status{};
  fstat(descriptor, &status);
  return std::make_unique<LocalFileReader>(descriptor, describe_file(std::move(path), status));
}

std::unique_ptr<FileReader> spool_stream(InputStream& input, const SpillDirectory& directory) {
  return std::make_unique<SpooledFileReader>(input, directory);
}

}  // namespace mpp
