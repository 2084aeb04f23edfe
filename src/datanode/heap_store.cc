#include "datanode/heap_store.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "common/backup_and_standby.h"
#include "datanode/worker.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/heapam.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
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

Oid find_record_table() {
  return RangeVarGetRelid(makeRangeVar(pstrdup("mpp_internal"), pstrdup("records"), -1), NoLock,
                          true);
}

// Runs inside a transaction. Reports errors with ereport.
Oid create_record_table_if_absent(const char* load_statement) {
  if (const Oid table_oid = find_record_table(); OidIsValid(table_oid)) return table_oid;
  PushActiveSnapshot(GetTransactionSnapshot());
  SPI_connect();
  SPI_execute(kCreateTableStatement, false, 0);
  if (load_statement != nullptr) SPI_execute(load_statement, false, 0);
  SPI_finish();
  PopActiveSnapshot();
  CommandCounterIncrement();
  return find_record_table();
}

// Rows are found by their TIDs, which are kept in memory; the table has no index to maintain.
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
    flush();
    use_table([&](Relation table) { scan_table(table, &visit); });
  }

  void apply_changes(std::span<const RecordChange> changes) override {
    if (changes.empty()) return;
    use_table([&](Relation table) {
      // VACUUM FULL moves every row.
      if (table->rd_locator.relNumber != file_number_) scan_table(table, nullptr);
      absl::flat_hash_set<uint64_t> changed_keys;
      for (const RecordChange& change : std::views::reverse(changes)) {
        if (changed_keys.insert(change.key).second) apply_change(table, change);
      }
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

  // Rebuilds `locations_`, and passes each record to `visit` unless that is null.
  void scan_table(Relation table, const std::function<void(uint64_t, std::string_view)>* visit) {
    locations_.clear();
    file_number_ = table->rd_locator.relNumber;
    call_postgres([&] {
      TableScanDesc scan = table_beginscan(table, GetActiveSnapshot(), 0, nullptr);
      while (HeapTuple tuple = heap_getnext(scan, ForwardScanDirection)) {
        Datum values[2];
        bool nulls[2];
        heap_deform_tuple(tuple, RelationGetDescr(table), values, nulls);
        const uint64_t key = DatumGetUInt64(values[0]);
        locations_[key] = tuple->t_self;
        if (visit == nullptr) continue;
        bytea* value = DatumGetByteaPP(values[1]);
        (*visit)(key, {VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value)});
        if (PointerGetDatum(value) != values[1]) pfree(value);
      }
      table_endscan(scan);
    });
  }

  void apply_change(Relation table, const RecordChange& change) {
    if (auto entry = locations_.extract(change.key)) {
      call_postgres([&] { simple_heap_delete(table, &entry.mapped()); });
    }
    if (!change.value) return;
    locations_[change.key] = call_postgres([&] {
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
  // The file to which `locations_` refers.
  RelFileNumber file_number_ = InvalidRelFileNumber;
  absl::flat_hash_map<uint64_t, ItemPointerData> locations_;
};

}  // namespace

std::unique_ptr<DurableStore> open_heap_store() { return std::make_unique<HeapStore>(); }

}  // namespace mpp
