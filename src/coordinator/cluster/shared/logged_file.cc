#include "coordinator/cluster/shared/logged_file.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>

#include "common/serialization.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/generic_xlog.h"
#include "access/xlog.h"
#include "access/xlogutils.h"
#include "catalog/pg_tablespace_d.h"
#include "storage/bufmgr.h"
}

namespace mpp {
namespace {

constexpr size_t kBytesPerBlock = BLCKSZ - MAXALIGN(SizeOfPageHeaderData);

// Block i of kBlockPositionFileNumber has the positions of the first blocks of element i.
constexpr std::array kTrackedFileNumbers = {kClusterFileNumber, kLayoutFileNumber,
                                            kSnapshotFileNumber, kSnapshotMarkerFileNumber};
constexpr BlockNumber kTrackedBlockCount = kBytesPerBlock / sizeof(XLogRecPtr);

BlockNumber get_block_number(PayloadLocation location, size_t offset) {
  return location.first_block + 2 * (offset / kBytesPerBlock);
}

// A file does not shrink while the server runs, so a commit needs no system call for this.
bool has_block(RelFileNumber file_number, BlockNumber block_number) {
  static std::map<RelFileNumber, BlockNumber> block_counts;
  BlockNumber& block_count = block_counts[file_number];
  if (block_number >= block_count) block_count = count_blocks(file_number);
  return block_number < block_count;
}

// Creates the block if necessary, and locks it exclusively. Call it inside call_postgres().
Buffer lock_block(Relation relation, BlockNumber block_number, ReadBufferMode mode) {
  const Buffer buffer =
      has_block(relation->rd_locator.relNumber, block_number)
          ? ReadBufferExtended(relation, MAIN_FORKNUM, block_number, mode, nullptr)
          : ExtendBufferedRelTo({.rel = relation}, MAIN_FORKNUM, nullptr, EB_CREATE_FORK_IF_NEEDED,
                                block_number + 1, mode);
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  return buffer;
}

Relation open_file(RelFileNumber file_number) {
  return CreateFakeRelcacheEntry({GLOBALTABLESPACE_OID, InvalidOid, file_number});
}

Page register_block(GenericXLogState* state, Buffer buffer, bool is_discarded) {
  is_discarded |= PageIsNew(BufferGetPage(buffer));
  Page page = GenericXLogRegisterBuffer(state, buffer, is_discarded ? GENERIC_XLOG_FULL_IMAGE : 0);
  if (is_discarded) PageInit(page, BLCKSZ, 0);
  return page;
}

BlockNumber get_position_block_number(RelFileNumber file_number) {
  return std::ranges::find(kTrackedFileNumbers, file_number) - kTrackedFileNumbers.begin();
}

// The positions are only lower bounds, so a damaged block of them is treated as empty. An earlier
// release does not raise them.
Buffer lock_position_block(Relation relation, RelFileNumber file_number) {
  return lock_block(relation, get_position_block_number(file_number), RBM_ZERO_ON_ERROR);
}

XLogRecPtr* get_positions(Page page) {
  return reinterpret_cast<XLogRecPtr*>(PageGetContents(page));
}

// Returns InvalidXLogRecPtr if none is recorded.
XLogRecPtr read_block_position(RelFileNumber file_number, BlockNumber block_number) {
  if (block_number >= kTrackedBlockCount ||
      !has_block(kBlockPositionFileNumber, get_position_block_number(file_number)))
    return InvalidXLogRecPtr;
  return call_postgres([&] {
    Relation relation = open_file(kBlockPositionFileNumber);
    const Buffer buffer = lock_position_block(relation, file_number);
    const XLogRecPtr position = get_positions(BufferGetPage(buffer))[block_number];
    UnlockReleaseBuffer(buffer);
    FreeFakeRelcacheEntry(relation);
    return position;
  });
}

// Logs the change of the block in `state` and its new position in one record.
void finish_record(GenericXLogState* state, RelFileNumber file_number, BlockNumber block_number) {
  Relation relation = open_file(kBlockPositionFileNumber);
  const Buffer buffer = lock_position_block(relation, file_number);
  if (block_number < kTrackedBlockCount) {
    Page page = register_block(state, buffer, false);
    XLogRecPtr* position = get_positions(page) + block_number;
    *position = GetXLogInsertRecPtr();
    get_used_bytes(page) =
        std::max<size_t>(get_used_bytes(page), reinterpret_cast<char*>(position + 1) - page);
  }
  GenericXLogFinish(state);
  UnlockReleaseBuffer(buffer);
  FreeFakeRelcacheEntry(relation);
}

enum class BlockAccess : uint8_t { kUpdate, kCreateOrUpdate, kOverwrite };

void access_block(RelFileNumber file_number, BlockNumber block_number, BlockAccess access,
                  absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged) {
  const XLogRecPtr position = read_block_position(file_number, block_number);
  const bool is_overwrite = access == BlockAccess::kOverwrite;
  if (!is_overwrite && !has_block(file_number, block_number) &&
      (access == BlockAccess::kUpdate || position != InvalidXLogRecPtr))
    throw_damaged_block(file_number, block_number, "missing or empty");
  const char* problem = nullptr;
  call_postgres([&] {
    Relation relation = open_file(file_number);
    const Buffer buffer =
        lock_block(relation, block_number, is_overwrite ? RBM_ZERO_ON_ERROR : RBM_NORMAL);
    const bool is_new = PageIsNew(BufferGetPage(buffer));
    const bool is_outdated =
        position != InvalidXLogRecPtr && PageGetLSN(BufferGetPage(buffer)) <= position;
    // The first read of an earlier release's block records its position.
    const bool lacks_position = position == InvalidXLogRecPtr && !is_new &&
                                block_number < kTrackedBlockCount && !RecoveryInProgress();
    if (is_outdated && !is_overwrite) {
      problem = is_new ? "empty" : "an earlier version";
    } else if (GenericXLogState* state = GenericXLogStart(relation);
               update(register_block(state, buffer, is_outdated)) || lacks_position) {
      finish_record(state, file_number, block_number);
      on_logged();
    } else {
      GenericXLogAbort(state);
    }
    UnlockReleaseBuffer(buffer);
    FreeFakeRelcacheEntry(relation);
  });
  if (problem != nullptr) throw_damaged_block(file_number, block_number, problem);
}

}  // namespace

void update_block(RelFileNumber file_number, BlockNumber block_number, bool may_create,
                  absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged) {
  access_block(file_number, block_number,
               may_create ? BlockAccess::kCreateOrUpdate : BlockAccess::kUpdate, update, on_logged);
}

std::string get_logged_file_path(RelFileNumber file_number) {
  return fmt::format("global/{}", file_number);
}

BlockNumber count_blocks(RelFileNumber file_number) {
  const std::string path = get_logged_file_path(file_number);
  return std::filesystem::exists(path) ? std::filesystem::file_size(path) / BLCKSZ : 0;
}

bool is_block_created(RelFileNumber file_number, BlockNumber block_number) {
  return has_block(file_number, block_number) ||
         read_block_position(file_number, block_number) != InvalidXLogRecPtr;
}

void throw_damaged_block(RelFileNumber file_number, BlockNumber block_number,
                         std::string_view problem) {
  throw Error(sqlstate::kDataCorrupted,
              fmt::format("block {} of file \"{}\" is {}", block_number,
                          get_logged_file_path(file_number), problem),
              {}, "Use the other one of coordinator and standby, or restore a backup.");
}

std::string read_block(RelFileNumber file_number, BlockNumber block_number, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (block_number == 0 && !is_block_created(file_number, 0)) return bytes;
  bool is_empty = false;
  update_block(file_number, block_number, false, [&](Page page) {
    is_empty = PageIsEmpty(page);
    std::copy_n(PageGetContents(page), byte_count, bytes.begin());
    return false;
  });
  if (is_empty && block_number > 0) throw_damaged_block(file_number, block_number, "empty");
  return bytes;
}

void write_block(RelFileNumber file_number, BlockNumber block_number, std::string_view bytes) {
  const auto replace_bytes = [&](Page page) {
    get_used_bytes(page) = std::ranges::copy(bytes, PageGetContents(page)).out - page;
    return true;
  };
  access_block(file_number, block_number, BlockAccess::kOverwrite, replace_bytes, [] {});
}

std::string read_payload(RelFileNumber file_number, PayloadLocation location) {
  std::string bytes;
  while (bytes.size() < location.byte_count) {
    bytes += read_block(file_number, get_block_number(location, bytes.size()),
                        std::min(kBytesPerBlock, location.byte_count - bytes.size()));
  }
  return bytes;
}

PayloadLocation write_payload(RelFileNumber file_number, PayloadLocation current,
                              std::string_view bytes) {
  const PayloadLocation location{current.first_block % 2 + 1, bytes.size()};
  for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerBlock)
    write_block(file_number, get_block_number(location, offset),
                bytes.substr(offset, kBytesPerBlock));
  return location;
}

void verify_snapshot_file() {
  // The operator removes both files to drop all snapshots.
  if (count_blocks(kSnapshotFileNumber) + count_blocks(kSnapshotMarkerFileNumber) == 0) return;
  using Header = std::pair<uint32_t, PayloadLocation>;
  const std::string bytes = read_block(kSnapshotFileNumber, 0, serialize(Header()).size());
  read_payload(kSnapshotFileNumber, deserialize<Header>(bytes).second);
}

void repair_auxiliary_files() {
  const BlockNumber block_count = count_blocks(kBlockPositionFileNumber);
  call_postgres([&] {
    Relation relation = open_file(kBlockPositionFileNumber);
    for (BlockNumber block_number = 0; block_number < block_count; ++block_number) {
      const Buffer buffer = lock_block(relation, block_number, RBM_ZERO_ON_ERROR);
      if (PageIsNew(BufferGetPage(buffer))) {
        GenericXLogState* state = GenericXLogStart(relation);
        register_block(state, buffer, true);
        GenericXLogFinish(state);
      }
      UnlockReleaseBuffer(buffer);
    }
    FreeFakeRelcacheEntry(relation);
  });
  // Only the existence of the marker file matters.
  if (has_block(kSnapshotMarkerFileNumber, 0)) {
    access_block(
        kSnapshotMarkerFileNumber, 0, BlockAccess::kOverwrite,
        [](Page page) { return PageIsEmpty(page); }, [] {});
  }
}

void check_file_has_no_payload(RelFileNumber file_number) {
  if (count_blocks(file_number) > 1) throw_damaged_block(file_number, 0, "empty");
}

}  // namespace mpp
