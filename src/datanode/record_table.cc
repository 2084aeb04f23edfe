#include "datanode/record_table.h"

#include <absl/container/flat_hash_set.h>

#include <csignal>
#include <ranges>

#include "postgres/datum_conversion.h"

extern "C" {
#include "access/heapam.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "commands/comment.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// The values are already encoded, so compression would only cost main thread time.
constexpr char kCreateTableStatement[] = R"(
  CREATE SCHEMA IF NOT EXISTS mpp_internal;
  CREATE TABLE {} (key int8 NOT NULL, value bytea STORAGE EXTERNAL NOT NULL)
  USING heap
  WITH (toast_tuple_target = 8160, autovacuum_analyze_threshold = 2000000000,
        autovacuum_vacuum_threshold = 500, autovacuum_vacuum_cost_delay = 0))";

// Marks a table that has a digest record unless it is empty. Those of earlier releases and of a
// restore get both at the first start. The mark is in the catalog, so it survives the record.
constexpr char kDigestComment[] = "The record with key 3 is a checksum of the others";

void execute_statement(const std::string& statement) {
  call_postgres([&] {
    PushActiveSnapshot(GetTransactionSnapshot());
    SPI_connect();
    SPI_execute(statement.c_str(), false, 0);
    SPI_finish();
    PopActiveSnapshot();
    CommandCounterIncrement();
  });
}

Oid find_table(const char* name) {
  return call_postgres([&] {
    return RangeVarGetRelid(makeRangeVar(pstrdup("mpp_internal"), pstrdup(name), -1), NoLock, true);
  });
}

// Takes the exclusive lock, and terminates the sessions that are in its way. A backup may hold its
// lock for any time, and the node could commit nothing meanwhile.
void preempt_table_lock(Oid table_oid) {
  constexpr int kRetryMicroseconds = 10'000;
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, table_oid);
  while (!ConditionalLockRelationOid(table_oid, AccessExclusiveLock)) {
    int holder_count = 0;
    const VirtualTransactionId* holders =
        GetLockConflicts(&tag, AccessExclusiveLock, &holder_count);
    for (const VirtualTransactionId holder : std::span(holders, holder_count)) {
      const PGPROC* process = ProcNumberGetProc(holder.procNumber);
      if (process == nullptr) continue;
      const int pid = process->pid;
      if (pid == 0 || process->vxid.lxid != holder.localTransactionId) continue;
      ereport(LOG, errmsg("terminating process %d, whose lock prevents the replacement of table %s",
                          pid, get_rel_name(table_oid)));
      kill(pid, SIGTERM);
    }
    pg_usleep(kRetryMicroseconds);
  }
}

}  // namespace

std::string RecordTable::get_qualified_name() const {
  return fmt::format("mpp_internal.{}", name_);
}

bool RecordTable::create_if_absent() {
  const bool is_absent = !OidIsValid(find_table(name_));
  if (is_absent) execute_statement(fmt::format(kCreateTableStatement, get_qualified_name()));
  table_oid_ = find_table(name_);
  return is_absent;
}

void RecordTable::load_file(std::string_view file_name) {
  execute_statement(
      fmt::format("COPY {} FROM '{}' (FORMAT binary)", get_qualified_name(), file_name));
}

RecordDigest RecordTable::verify_records() {
  use_table([&](Relation table) {
    DigestCheck check;
    scan_table(table, std::bind_front(&DigestCheck::add_record, &check));
    digest_ = check.get_digest();
    if (call_postgres([&] { return GetComment(table_oid_, RelationRelationId, 0); }) == nullptr) {
      if (digest_.record_count > 0) write_digest(table);
      call_postgres([&] { CreateComments(table_oid_, RelationRelationId, 0, kDigestComment); });
    } else if (!check.is_intact()) {
      throw Error(sqlstate::kDataCorrupted, "its records do not match their checksum");
    }
  });
  return digest_;
}

void RecordTable::verify_toast_pages() const {
  use_table([](Relation table) {
    call_postgres([table] {
      Relation toast_table = table_open(table->rd_rel->reltoastrelid, AccessShareLock);
      List* relation_oids = lappend_oid(RelationGetIndexList(toast_table), toast_table->rd_id);
      table_close(toast_table, NoLock);
      for (int index = 0; index < list_length(relation_oids); ++index) {
        Relation relation = relation_open(list_nth_oid(relation_oids, index), AccessShareLock);
        const BlockNumber block_count = RelationGetNumberOfBlocks(relation);
        for (BlockNumber block = 0; block < block_count; ++block)
          ReleaseBuffer(ReadBuffer(relation, block));
        relation_close(relation, NoLock);
      }
    });
  });
}

void RecordTable::visit_records(VisitRecord visit) {
  use_table([&](Relation table) {
    scan_table(table, [&](uint64_t key, std::string_view value) {
      if (key != kDigestRecordId) visit(key, value);
    });
  });
}

void RecordTable::apply_changes(std::span<const RecordChange> changes) {
  use_table([&](Relation table) {
    // VACUUM FULL moves every row.
    if (table->rd_locator.relNumber != file_number_)
      scan_table(table, [](uint64_t, std::string_view) {});
    absl::flat_hash_set<uint64_t> changed_keys;
    for (const RecordChange& change : std::views::reverse(changes)) {
      if (changed_keys.insert(change.key).second) apply_change(table, change);
    }
    write_digest(table);
  });
}

void RecordTable::replace_records(const RecordTable* source) {
  call_postgres([this] { preempt_table_lock(table_oid_); });
  execute_statement(fmt::format("TRUNCATE {}", get_qualified_name()));
  if (source != nullptr) {
    execute_statement(
        fmt::format("INSERT INTO {} TABLE {}", get_qualified_name(), source->get_qualified_name()));
  }
  // The old files are removed when the transaction commits.
  verify_records();
}

void RecordTable::write_digest(Relation table) {
  ++digest_.generation;
  apply_change(table, {kDigestRecordId, digest_.encode_value()});
}

void RecordTable::use_table(absl::FunctionRef<void(Relation)> function) const {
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
}

void RecordTable::scan_table(Relation table, VisitRecord visit) {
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

void RecordTable::apply_change(Relation table, const RecordChange& change) {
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

}  // namespace mpp
