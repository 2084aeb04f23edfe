#include "coordinator/query/planning/late_renames.h"

#include <algorithm>
#include <array>
#include <span>

#include "coordinator/catalog/extension.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/xact.h"
#include "storage/lmgr.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

struct Invalidation {
  // Of a row of pg_attribute. 0 stands for all rows.
  uint32 hash_value;
  // It was received by the statement's first refresh_caches_for_lookup().
  bool precedes_call;
};

// The invalidations that the session has received during one client message and transaction.
struct {
  TimestampTz statement_time = 0;
  int refresh_count = 0;
  bool is_first_refresh_running = false;
  size_t count = 0;
  std::array<Invalidation, 4096> entries{};
} received;

// The start of the transaction has received the changes of all transactions before this one.
TransactionId known_xmin = FirstNormalTransactionId;

void forget_earlier_statement() {
  if (received.statement_time == GetCurrentStatementStartTimestamp()) return;
  received.statement_time = GetCurrentStatementStartTimestamp();
  forget_late_renames();
}

void note_invalidation(Datum /*argument*/, int /*cache_id*/, uint32 hash_value) {
  // Parse analysis has a snapshot, unlike an idle session or the start of a transaction.
  if (!ActiveSnapshotSet()) return;
  forget_earlier_statement();
  if (received.count == received.entries.size()) {
    received.entries.back() = {0, false};
  } else {
    received.entries[received.count++] = {hash_value, received.is_first_refresh_running};
  }
}

// Returns whether another transaction has updated the column's row, and the statement has received
// that change.
bool is_updated_late(Oid table_oid, AttrNumber number, bool follows_qualified_call) {
  const uint32 hash_value =
      GetSysCacheHashValue2(ATTNUM, ObjectIdGetDatum(table_oid), Int16GetDatum(number));
  if (std::ranges::none_of(std::span(received.entries).first(received.count),
                           [&](const Invalidation& entry) {
                             return (entry.hash_value == hash_value || entry.hash_value == 0) &&
                                    !(entry.precedes_call && follows_qualified_call);
                           })) {
    return false;
  }
  const TransactionId xid = find_column_updater(table_oid, number);
  return TransactionIdIsNormal(xid) &&
         (known_xmin == FirstNormalTransactionId || !TransactionIdPrecedes(xid, known_xmin));
}

}  // namespace

TransactionId find_column_updater(Oid table_oid, AttrNumber number) {
  HeapTuple row = SearchSysCacheCopyAttNum(table_oid, number);
  if (row == nullptr || (row->t_data->t_infomask & HEAP_UPDATED) == 0) return InvalidTransactionId;
  const TransactionId xid = HeapTupleHeaderGetXmin(row->t_data);
  return TransactionIdIsCurrentTransactionId(xid) ? InvalidTransactionId : xid;
}

void initialize_late_renames() { CacheRegisterSyscacheCallback(ATTNUM, note_invalidation, 0); }

void refresh_caches_for_lookup(Oid schema_oid) {
  if (schema_oid < FirstNormalObjectId || schema_oid != find_extension_schema()) return;
  forget_earlier_statement();
  received.is_first_refresh_running = received.refresh_count++ == 0;
  AcceptInvalidationMessages();
  received.is_first_refresh_running = false;
}

// record_column_rename() updates the row of tableoid.
bool lock_and_find_late_rename(Oid table_oid, AttrNumber number, bool follows_qualified_call) {
  LockRelationOid(table_oid, AccessShareLock);
  forget_earlier_statement();
  return is_updated_late(table_oid, number, follows_qualified_call) &&
         is_updated_late(table_oid, TableOidAttributeNumber, follows_qualified_call);
}

void forget_late_renames() {
  received.count = 0;
  received.refresh_count = 0;
  received.is_first_refresh_running = false;
}

void reset_late_renames() {
  forget_late_renames();
  known_xmin = RecentXmin;
}

}  // namespace mpp
