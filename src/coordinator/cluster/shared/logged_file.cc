#include "coordinator/cluster/shared/logged_file.h"

#include <algorithm>
#include <filesystem>

#include "postgres/error_boundary.h"

extern "C" {
#include "access/generic_xlog.h"
#include "access/xlogutils.h"
#include "catalog/pg_tablespace_d.h"
#include "storage/bufmgr.h"
}

namespace mpp {
namespace {

constexpr size_t kBytesPerBlock = BLCKSZ - MAXALIGN(SizeOfPageHeaderData);

BlockNumber get_block_number(PayloadLocation location, size_t offset) {
  return location.first_block + 2 * (offset / kBytesPerBlock);
}

}  // namespace

void update_block(RelFileNumber file_number, BlockNumber block_number, bool may_create,
                  absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged) {
  call_postgres([&] {
    Relation relation = CreateFakeRelcacheEntry({GLOBALTABLESPACE_OID, InvalidOid, file_number});
    const Buffer buffer =
        may_create ? ExtendBufferedRelTo({.rel = relation}, MAIN_FORKNUM, nullptr,
                                         EB_CREATE_FORK_IF_NEEDED, block_number + 1, RBM_NORMAL)
                   : ReadBuffer(relation, block_number);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    GenericXLogState* state = GenericXLogStart(relation);
    const bool is_new = PageIsNew(BufferGetPage(buffer));
    Page page = GenericXLogRegisterBuffer(state, buffer, is_new ? GENERIC_XLOG_FULL_IMAGE : 0);
    if (is_new) PageInit(page, BLCKSZ, 0);
    if (update(page)) {
      GenericXLogFinish(state);
      on_logged();
    } else {
      GenericXLogAbort(state);
    }
    UnlockReleaseBuffer(buffer);
    FreeFakeRelcacheEntry(relation);
  });
}

std::string get_logged_file_path(RelFileNumber file_number) {
  return fmt::format("global/{}", file_number);
}

std::string read_block(RelFileNumber file_number, BlockNumber block_number, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  update_block(file_number, block_number, block_number == 0, [&](Page page) {
    std::copy_n(PageGetContents(page), byte_count, bytes.begin());
    return false;
  });
  return bytes;
}

void write_block(RelFileNumber file_number, BlockNumber block_number, std::string_view bytes) {
  update_block(file_number, block_number, true, [&](Page page) {
    get_used_bytes(page) = std::ranges::copy(bytes, PageGetContents(page)).out - page;
    return true;
  });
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

void check_file_has_no_payload(RelFileNumber file_number) {
  const std::string path = get_logged_file_path(file_number);
  if (std::filesystem::file_size(path) > BLCKSZ)
    throw_error(sqlstate::kDataCorrupted, "block 0 of file \"{}\" is empty", path);
}

}  // namespace mpp
