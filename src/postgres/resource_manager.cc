#include "postgres/resource_manager.h"

#include <sys/statvfs.h>
#include <unistd.h>

#include <array>
#include <utility>

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "postmaster/startup.h"
}

namespace mpp {
namespace {

// For the checkpoint that ends recovery: its WAL, and the small files that it creates.
constexpr uint64_t kCheckpointBytes = uint64_t{1} << 20;
constexpr int64_t kPollMicroseconds = 200'000;
// These blocks, and those of one more record, need less than kCheckpointBytes.
constexpr int kMaxUncheckedBlockCount = 64;

// Those of PostgreSQL's own resource managers.
std::array<void (*)(XLogReaderState*), RM_N_BUILTIN_IDS> redo_functions;

bool has_free_space(const char* directory, uint64_t byte_count) {
  struct statvfs status;
  // Recovery reports any other problem itself.
  return statvfs(directory, &status) != 0 || status.f_bavail * status.f_frsize >= byte_count;
}

// Runs in the startup process, which may exit here, so no object has a destructor.
void wait_for_directory_space(const char* directory, uint64_t byte_count) {
  for (bool is_logged = false; !has_free_space(directory, byte_count); is_logged = true) {
    if (!is_logged) {
      ereport(LOG, errcode(ERRCODE_DISK_FULL),
              errmsg("recovery waits until the disk has %d MB of free space",
                     static_cast<int>(byte_count >> 20)));
    }
    pg_usleep(kPollMicroseconds);
    ProcessStartupProcInterrupts();
  }
}

void wait_for_free_space() {
  TimeLineID timeline = 0;
  XLogSegNo segment_number = 0;
  XLByteToSeg(GetXLogReplayRecPtr(&timeline) + kCheckpointBytes, segment_number, wal_segment_size);
  char path[MAXPGPATH];
  XLogFilePath(path, timeline, segment_number, wal_segment_size);
  // A promotion copies the last segment to the new timeline.
  const int new_segment_count = (access(path, F_OK) == 0 ? 0 : 1) + (PromoteIsTriggered() ? 1 : 0);
  const uint64_t wal_bytes =
      kCheckpointBytes + static_cast<uint64_t>(new_segment_count) * wal_segment_size;
  wait_for_directory_space(XLOGDIR, wal_bytes);
  wait_for_directory_space(".", kCheckpointBytes);
}

// A failure to extend a file in redo would make the postmaster exit.
void redo_with_free_space(XLogReaderState* record) {
  static int unchecked_block_count = 0;
  unchecked_block_count += XLogRecMaxBlockId(record) + 1;
  if (unchecked_block_count >= kMaxUncheckedBlockCount) {
    unchecked_block_count = 0;
    wait_for_directory_space(".", kCheckpointBytes);
  }
  redo_functions[XLogRecGetRmid(record)](record);
}

}  // namespace

void register_resource_manager(RmgrData callbacks) {
  callbacks.rm_name = "pg_mpp";
  callbacks.rm_startup = wait_for_free_space;
  callbacks.rm_cleanup = wait_for_free_space;
  RegisterCustomRmgr(kResourceManagerId, &callbacks);
  for (size_t id = 0; id < redo_functions.size(); ++id)
    redo_functions[id] = std::exchange(RmgrTable[id].rm_redo, redo_with_free_space);
}

}  // namespace mpp
