#include "coordinator/catalog/storage_file.h"

#include <absl/strings/numbers.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>

#include "coordinator/cluster/shared/gxid.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/generic_xlog.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/storage.h"
#include "catalog/storage_xlog.h"
#include "commands/seclabel.h"
#include "storage/bufmgr.h"
#include "storage/smgr.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMagicNumber = 0x3130'5453'5050'4DFF;

struct StorageRecord {
  uint64_t magic_number;
  StorageId storage_id;
  // Differs from the file's database in a copy made by CREATE DATABASE.
  Oid database_oid;
  // 0 until mpp.order_by changes within this storage.
  uint32_t order_version;
};

// The record is in the special space, where a heap page never has user data.
constexpr size_t kRecordOffset = BLCKSZ - MAXALIGN(sizeof(StorageRecord));

std::optional<StorageId> parse_page(const char* page, Oid database_oid) {
  StorageRecord record;
  std::memcpy(&record, page + kRecordOffset, sizeof record);
  if (reinterpret_cast<const PageHeaderData*>(page)->pd_special != kRecordOffset ||
      record.magic_number != kMagicNumber || record.database_oid != database_oid) {
    return std::nullopt;
  }
  return record.storage_id;
}

// The page is written before its WAL record. A concurrent checkpoint therefore either syncs the
// page, or starts before the record, which recovery then replays.
void write_page(SMgrRelation file, ForkNumber fork, bool is_logged, StorageId storage_id) {
  PGIOAlignedBlock page;
  PageInit(page.data, BLCKSZ, sizeof(StorageRecord));
  auto* record = reinterpret_cast<StorageRecord*>(page.data + kRecordOffset);
  record->magic_number = kMagicNumber;
  record->storage_id = storage_id;
  record->database_oid = MyDatabaseId;
  PageSetChecksumInplace(page.data, 0);
  smgrextend(file, fork, 0, page.data, false);
  if (is_logged) log_newpage(&file->smgr_rlocator.locator, fork, 0, page.data, true);
}

// After a crash PostgreSQL restores an unlogged table's main fork from its init fork.
void write_forks(SMgrRelation file, char persistence, StorageId storage_id) {
  write_page(file, MAIN_FORKNUM, persistence == RELPERSISTENCE_PERMANENT, storage_id);
  if (persistence == RELPERSISTENCE_UNLOGGED) write_page(file, INIT_FORKNUM, true, storage_id);
}

// A temporary table's file does not survive a crash, and no other process can read it, but whoever
// drops an orphaned table needs its storage id. That id is therefore a security label of the
// temporary schema, whose provider name contains the file's number.
class TemporaryStorageLabel {
 public:
  TemporaryStorageLabel(Relation relation, RelFileNumber file_number)
      : schema_{NamespaceRelationId, RelationGetNamespace(relation), 0},
        provider_(fmt::format("{}{}", kTemporaryStorageProvider, file_number)) {}

  [[nodiscard]] std::optional<StorageId> read_id() const {
    const char* text = call_postgres([&] { return GetSecurityLabel(&schema_, provider_.c_str()); });
    return text != nullptr ? std::optional<StorageId>(std::stoull(text)) : std::nullopt;
  }

  // `text` is null to remove the label.
  void write_text(const char* text) const {
    call_postgres([&] { SetSecurityLabel(&schema_, provider_.c_str(), text); });
  }

 private:
  ObjectAddress schema_;
  std::string provider_;
};

// Raises no PostgreSQL error for a missing or invalid page, since a caller could not handle that
// without a rollback. The file stays unchanged.
std::optional<StorageId> read_page(Relation relation) {
  return call_postgres([&]() -> std::optional<StorageId> {
    if (!smgrexists(RelationGetSmgr(relation), MAIN_FORKNUM) ||
        smgrnblocks(RelationGetSmgr(relation), MAIN_FORKNUM) == 0)
      return std::nullopt;
    const Buffer buffer = ReadBufferExtended(relation, MAIN_FORKNUM, 0, RBM_ZERO_ON_ERROR, nullptr);
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    const std::optional<StorageId> parsed_id = parse_page(BufferGetPage(buffer), MyDatabaseId);
    UnlockReleaseBuffer(buffer);
    return parsed_id;
  });
}

// A damaged page may have the id of any storage, which may be kept for it, but never dropped.
enum class DamagedPages : uint8_t { kInclude, kSkip };

void list_directory_storages(const fs::path& directory, Oid database_oid,
                             DamagedPages damaged_pages, std::vector<StorageId>& storage_ids) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.file_size(error) != BLCKSZ || entry.path().string().ends_with("_init")) continue;
    PGAlignedBlock page;
    if (!std::ifstream(entry.path(), std::ios::binary).read(page.data, BLCKSZ)) continue;
    const std::optional<StorageId> storage_id = parse_page(page.data, database_oid);
    if (storage_id && (damaged_pages == DamagedPages::kInclude ||
                       call_postgres([&] { return PageIsVerified(page.data, 0, 0, nullptr); })))
      storage_ids.push_back(*storage_id);
  }
}

std::vector<StorageId> list_file_storages(Oid database_oid,
                                          DamagedPages damaged_pages = DamagedPages::kInclude) {
  const std::string database = std::to_string(database_oid);
  std::vector<StorageId> storage_ids;
  list_directory_storages(fs::path("base") / database, database_oid, damaged_pages, storage_ids);
  for (const fs::directory_entry& tablespace : fs::directory_iterator(PG_TBLSPC_DIR)) {
    list_directory_storages(tablespace.path() / TABLESPACE_VERSION_DIRECTORY / database,
                            database_oid, damaged_pages, storage_ids);
  }
  return storage_ids;
}

std::set<Oid> list_database_directories() {
  std::set<Oid> database_oids;
  const auto add_directories = [&](const fs::path& parent) {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(parent, error)) {
      if (Oid oid = 0; absl::SimpleAtoi(entry.path().filename().string(), &oid))
        database_oids.insert(oid);
    }
  };
  add_directories("base");
  for (const fs::directory_entry& tablespace : fs::directory_iterator(PG_TBLSPC_DIR))
    add_directories(tablespace.path() / TABLESPACE_VERSION_DIRECTORY);
  return database_oids;
}

}  // namespace

// The gxid is made unique before the id reaches a file, which can outlast a crash of its
// transaction.
StorageId allocate_storage_id() {
  static StorageId last_storage_id = 0;
  const Gxid gxid = assign_unique_gxid().gxid;
  const StorageId storage_id = std::max(last_storage_id + 1, gxid << kStorageCounterBits);
  if (get_creator_gxid(storage_id) != gxid) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "a transaction cannot create or truncate distributed tables more than {} times",
                1 << kStorageCounterBits);
  }
  return last_storage_id = storage_id;
}

void create_storage_file(Relation relation, const RelFileLocator& locator, char persistence,
                         StorageId storage_id) {
  if (persistence == RELPERSISTENCE_TEMP)
    TemporaryStorageLabel(relation, locator.relNumber)
        .write_text(std::to_string(storage_id).c_str());
  call_postgres([&] {
    SMgrRelation file = RelationCreateStorage(locator, persistence, true);
    if (persistence == RELPERSISTENCE_UNLOGGED) {
      smgrcreate(file, INIT_FORKNUM, false);
      log_smgrcreate(&locator, INIT_FORKNUM);
    }
    write_forks(file, persistence, storage_id);
    smgrclose(file);
  });
}

void release_storage_file(Relation relation) {
  if (RelationUsesLocalBuffers(relation))
    TemporaryStorageLabel(relation, relation->rd_locator.relNumber).write_text(nullptr);
}

void overwrite_storage_file(Relation relation, StorageId storage_id) {
  if (RelationUsesLocalBuffers(relation)) {
    return TemporaryStorageLabel(relation, relation->rd_locator.relNumber)
        .write_text(std::to_string(storage_id).c_str());
  }
  call_postgres([&] {
    RelationTruncate(relation, 0);
    write_forks(RelationGetSmgr(relation), relation->rd_rel->relpersistence, storage_id);
  });
}

std::optional<StorageId> find_storage_id(Relation relation) {
  return RelationUsesLocalBuffers(relation)
             ? TemporaryStorageLabel(relation, relation->rd_locator.relNumber).read_id()
             : read_page(relation);
}

StorageId read_storage_id(Relation relation) {
  const std::optional<StorageId> storage_id = find_storage_id(relation);
  if (!storage_id) {
    throw_error(sqlstate::kDataCorrupted,
                "the file of distributed table \"{}\" has no storage id for this database",
                RelationGetRelationName(relation));
  }
  return *storage_id;
}

uint32_t read_order_version(Relation relation) {
  return call_postgres([&] {
    const Buffer buffer = ReadBuffer(relation, 0);
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    const uint32_t version =
        reinterpret_cast<StorageRecord*>(BufferGetPage(buffer) + kRecordOffset)->order_version;
    UnlockReleaseBuffer(buffer);
    return version;
  });
}

// SET TABLESPACE and the reset of an unlogged table return the version to 0, but keep the segments.
// The clock makes the next version exceed theirs.
void advance_order_version(Relation relation) {
  call_postgres([&] {
    const Buffer buffer = ReadBuffer(relation, 0);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    GenericXLogState* change = GenericXLogStart(relation);
    auto* record = reinterpret_cast<StorageRecord*>(
        GenericXLogRegisterBuffer(change, buffer, GENERIC_XLOG_FULL_IMAGE) + kRecordOffset);
    record->order_version = std::max(record->order_version + 1,
                                     static_cast<uint32_t>(GetCurrentTimestamp() / USECS_PER_SEC));
    GenericXLogFinish(change);
    UnlockReleaseBuffer(buffer);
  });
}

std::set<StorageId> list_cluster_storages() {
  std::set<StorageId> storage_ids;
  for (const Oid database_oid : list_database_directories()) {
    const std::vector<StorageId> database_ids = list_file_storages(database_oid);
    storage_ids.insert(database_ids.begin(), database_ids.end());
  }
  return storage_ids;
}

// Release 0.2.0 could reuse the id of an orphaned file for a table of another database.
std::vector<StorageId> list_database_storages(Oid database_oid) {
  std::vector<StorageId> storage_ids = list_file_storages(database_oid, DamagedPages::kSkip);
  for (const Oid other_oid : list_database_directories()) {
    if (other_oid == database_oid || storage_ids.empty()) continue;
    const std::vector<StorageId> other_ids = list_file_storages(other_oid);
    const std::set<StorageId> used_ids(other_ids.begin(), other_ids.end());
    std::erase_if(storage_ids, [&](StorageId id) { return used_ids.contains(id); });
  }
  return storage_ids;
}

}  // namespace mpp
