#include "common/file_backed_memory.h"

#include <absl/base/no_destructor.h>
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <map>

#include "common/error.h"
#include "common/mutex.h"

namespace mpp {
namespace {

constinit thread_local FileBackedScope* current_scope = nullptr;
// Lets a process without such blocks skip the mutex.
constinit std::atomic<size_t> block_count = 0;
constinit Mutex blocks_mutex;

using Blocks = std::map<void*, std::unique_ptr<SpillReservation>>;

Blocks& get_blocks() MPP_REQUIRES(blocks_mutex) {
  static absl::NoDestructor<Blocks> blocks;
  return *blocks;
}

void* map_temporary_file(const std::filesystem::path& directory, size_t byte_count) {
  std::string path = directory / "pgsql_tmp.XXXXXX";
  const auto throw_file_error = [&](std::string_view action, int error_number) {
    const bool is_disk_full = error_number == ENOSPC || error_number == EDQUOT;
    throw_error(is_disk_full ? sqlstate::kDiskFull : sqlstate::kIoError,
                "could not {} spill file \"{}\" of {} bytes: {}", action, path, byte_count,
                std::generic_category().message(error_number));
  };
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) throw_file_error("create", errno);
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  unlink(path.c_str());
  // A store to a hole of a mapped file raises SIGBUS if the disk is full.
  int error_number = EINTR;
  while (error_number == EINTR) {
    error_number = posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count));
  }
  if (error_number != 0) throw_file_error("extend", error_number);
  void* block = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (block == MAP_FAILED) throw_file_error("map", errno);
  return block;
}

}  // namespace

FileBackedScope::FileBackedScope(SpillDirectory directory) : directory_(std::move(directory)) {
  current_scope = this;
}

FileBackedScope::~FileBackedScope() { current_scope = nullptr; }

void* FileBackedScope::try_allocate_block(size_t byte_count) {
  if (current_scope == nullptr) return nullptr;
  auto reservation = std::make_unique<SpillReservation>(current_scope->directory_);
  reservation->add_bytes(byte_count);
  void* block = map_temporary_file(current_scope->directory_.get_path(), byte_count);
  current_scope->allocated_byte_count_ += byte_count;
  const MutexLock lock(blocks_mutex);
  get_blocks().emplace(block, std::move(reservation));
  ++block_count;
  return block;
}

bool FileBackedScope::try_release_block(void* block, size_t byte_count) noexcept {
  if (block_count == 0) return false;
  if (const MutexLock lock(blocks_mutex); get_blocks().erase(block) == 0) return false;
  --block_count;
  munmap(block, byte_count);
  return true;
}

}  // namespace mpp
