#include "datanode/heap_store.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "common/backup_and_standby.h"
#include "common/log.h"
#include "datanode/worker.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"
#include "storage/table/record_digest.h"

extern "C" {
#include "access/heapam.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "commands/comment.h"
#include "executor/spi.h"
#include "nodes/makefuncs.h"
#include "storage/lock.h"
#include "utils/builtins.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// The values are already encoded, so compression would only cost main thread time.
constexpr char kCreateTableStatement[] = R"(
  CREATE SCHEMA mpp_internal;
  CREATE TABLE mpp_internal.records (key int8 NOT NULL, value bytea STORAGE EXTERNAL NOT NULL)
  USING heap
  WITH (toast_tuple_target = 8160, autovacuum_analyze_threshold = 2000000000,
        autovacuum_vacuum_threshold = 500, autovacuum_vacuum_cost_delay = 0))";

// Marks a table that has a digest record unless it is empty. Those of earlier releases and of a
// restore get both at the first start. The mark is in the catalog, so it survives the record.
constexpr char kDigestComment[] = "The record with key 3 is a checksum of the others";

// A damaged page, a damaged index of the TOAST table, a missing file and a read error.
constexpr std::string_view kDamageErrorCodes[] = {sqlstate::kDataCorrupted, "XX002", "58P01",
                                                  sqlstate::kIoError};

Oid find_record_table() {
  return RangeVarGetRelid(makeRangeVar(pstrdup("mpp_internal"), pstrdup("records"), -1), NoLock,
                          true);
}

// Runs inside a transaction and reports errors with ereport, as does the next function.
void execute_statement(const char* statement) {
  PushActiveSnapshot(GetTransactionSnapshot());
  SPI_connect();
  SPI_execute(statement, false, 0);
  SPI_finish();
  PopActiveSnapshot();
  CommandCounterIncrement();
}

Oid create_record_table_if_absent(const char* load_statement) {
  if (const Oid table_oid = find_record_table(); OidIsValid(table_oid)) return table_oid;
  execute_statement(kCreateTableStatement);
  if (load_statement != nullptr) execute_statement(load_statement);
  return find_record_table();
}

// Rows are found by their TIDs, which are kept in memory; the table has no index to maintain.
//
// A damaged table is presented as an empty one. The coordinator activates a node with an empty disk
// only once it lists no replica there, and the table is unchanged until then.
class HeapStore final : public DurableStore {
 public:
  HeapStore() {
    const bool is_restored = std::filesystem::exists(kRestoredRecordsFileName);
    const std::string load_statement = fmt::format(
        "COPY mpp_internal.records FROM '{}' (FORMAT binary)", kRestoredRecordsFileName);
    run_in_transaction([&] {
      call_postgres([&] {
        table_oid_ = create_record_table_if_absent(is_restored ? load_statement.c_str() : nullptr);
        // Rows that an earlier engine committed without a flush are visible to this one. Flushing
        // a new record makes them durable before anything is reported.
        GetCurrentTransactionId();
        ForceSyncCommit();
      });
    });
    if (is_restored) std::filesystem::remove(kRestoredRecordsFileName);
  }

  void load_records(const std::function<void(uint64_t, std::string_view)>& visit) override {
    verify_records();
    flush();
    if (is_damaged_) return;
    use_table([&](Relation table) {
      scan_table(table, [&](uint64_t key, std::string_view value) {
        if (key != kDigestRecordId) visit(key, value);
      });
    });
  }

  void apply_changes(std::span<const RecordChange> changes) override {
    if (changes.empty()) return;
    if (std::exchange(is_damaged_, false)) {
      run_in_transaction(
          [] { call_postgres([] { execute_statement("TRUNCATE mpp_internal.records"); }); });
    }
    use_table([&](Relation table) {
      // VACUUM FULL moves every row.
      if (table->rd_locator.relNumber != file_number_)
        scan_table(table, [](uint64_t, std::string_view) {});
      absl::flat_hash_set<uint64_t> changed_keys;
      for (const RecordChange& change : std::views::reverse(changes)) {
        if (changed_keys.insert(change.key).second) apply_change(table, change);
      }
      apply_change(table, {kDigestRecordId, digest_.encode_value()});
    });
  }

  void flush() override {
    call_postgres([] { XLogFlush(XactLastCommitEnd); });
  }

  bool can_remove_files() override {
    return call_postgres([] {
      LOCKTAG tag;
      // The tag of pg_advisory_lock_shared(bigint).
      SET_LOCKTAG_ADVISORY(tag, MyDatabaseId, 0, kFileRetentionLockKey, 1);
      return LockAcquire(&tag, ExclusiveLock, true, true) != LOCKACQUIRE_NOT_AVAIL &&
             LockRelease(&tag, ExclusiveLock, true);
    });
  }

 private:
  struct StoredRow {
    ItemPointerData location;
    uint64_t hash;
  };

  void verify_records() {
    try {
      use_table([&](Relation table) {
        DigestCheck check;
        scan_table(table, std::bind_front(&DigestCheck::add_record, &check));
        if (call_postgres([&] { return GetComment(table_oid_, RelationRelationId, 0); }) ==
            nullptr) {
          if (check.get_digest().record_count > 0)
            apply_change(table, {kDigestRecordId, check.get_digest().encode_value()});
          call_postgres([&] { CreateComments(table_oid_, RelationRelationId, 0, kDigestComment); });
        } else if (!check.is_intact()) {
          throw Error(sqlstate::kDataCorrupted, "its records do not match their checksum");
        }
        digest_ = check.get_digest();
      });
    } catch (const Error& error) {
      if (std::ranges::count(kDamageErrorCodes, error.get_info().sqlstate) == 0) throw;
      write_log(
          fmt::format("table mpp_internal.records is corrupt, so this node presents an empty "
                      "disk: {}",
                      error.what()));
      is_damaged_ = true;
    }
  }

  void use_table(absl::FunctionRef<void(Relation)> function) {
    run_in_transaction([&] {
      Relation table = call_postgres([this] {
        Relation opened_table = table_open(table_oid_, RowExclusiveLock);
        // TOAST access needs an active snapshot.
        PushActiveSnapshot(GetTransactionSnapshot());
        return opened_table;
      });
      function(table);
      call_postgres([table] {
        PopActiveSnapshot();
        table_close(table, NoLock);
      });
    });
  }

  // Rebuilds `rows_`, and passes each record to `visit`.
  void scan_table(Relation table, absl::FunctionRef<void(uint64_t, std::string_view)> visit) {
    rows_.clear();
    file_number_ = table->rd_locator.relNumber;
    call_postgres([&] {
      TableScanDesc scan = table_beginscan(table, GetActiveSnapshot(), 0, nullptr);
      while (HeapTuple tuple = heap_getnext(scan, ForwardScanDirection)) {
        Datum values[2];
        bool nulls[2];
        heap_deform_tuple(tuple, RelationGetDescr(table), values, nulls);
        const uint64_t key = DatumGetUInt64(values[0]);
        bytea* value = DatumGetByteaPP(values[1]);
        const std::string_view bytes(VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value));
        rows_[key] = {tuple->t_self, hash_record(key, bytes)};
        visit(key, bytes);
        if (PointerGetDatum(value) != values[1]) pfree(value);
      }
      table_endscan(scan);
    });
  }

  void apply_change(Relation table, const RecordChange& change) {
    if (auto entry = rows_.extract(change.key)) {
      call_postgres([&] { simple_heap_delete(table, &entry.mapped().location); });
      if (change.key != kDigestRecordId) digest_.remove_hash(entry.mapped().hash);
    }
    if (!change.value) return;
    StoredRow& row = rows_[change.key];
    row.hash = hash_record(change.key, *change.value);
    if (change.key != kDigestRecordId) digest_.add_hash(row.hash);
    row.location = call_postgres([&] {
      const Datum values[] = {UInt64GetDatum(change.key), make_varlena(*change.value)};
      const bool nulls[] = {false, false};
      HeapTuple tuple = heap_form_tuple(RelationGetDescr(table), values, nulls);
      pfree(DatumGetPointer(values[1]));
      simple_heap_insert(table, tuple);
      const ItemPointerData location = tuple->t_self;
      heap_freetuple(tuple);
      return location;
    });
  }

  Oid table_oid_ = InvalidOid;
  // The file to which `rows_` refers.
  RelFileNumber file_number_ = InvalidRelFileNumber;
  absl::flat_hash_map<uint64_t, StoredRow> rows_;
  RecordDigest digest_;
  bool is_damaged_ = false;
};

}  // namespace

std::unique_ptr<DurableStore> open_heap_store() { return std::make_unique<HeapStore>(); }

}  // namespace mpp
