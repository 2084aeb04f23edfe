#include "coordinator/access/statement_snapshot.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "postgres/postgres_objects.h"
#include "storage/storage_id.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

bool reads_newer_storage(const QueryDesc& query) {
  foreach_node(RangeTblEntry, entry, query.plannedstmt->rtable) {
    if (entry->rtekind != RTE_RELATION || !RELKIND_HAS_STORAGE(entry->relkind) ||
        !may_be_distributed(entry->relid, false)) {
      continue;
    }
    const StorageId storage_id =
        describe_table(OpenRelation(entry->relid).get())->schema.storage_id;
    if (!is_finished_in_snapshot(get_creator_gxid(storage_id), query.snapshot)) return true;
  }
  return false;
}

// C-style code. The plan may lack a child to which rows have moved since the old snapshot.
bool may_read_children(const QueryDesc& query) {
  foreach_node(RangeTblEntry, entry, query.plannedstmt->rtable) {
    if (entry->rtekind == RTE_RELATION &&
        (entry->relkind == RELKIND_PARTITIONED_TABLE || has_subclass(entry->relid))) {
      return true;
    }
  }
  return false;
}

}  // namespace

void renew_outdated_snapshot(QueryDesc* query) {
  const CommandDest destination = query->dest->mydest;
  if ((destination != DestCopyOut && destination != DestTransientRel) ||
      IsolationUsesXactSnapshot() || is_reading_past() ||
      !call_cpp([&] { return reads_newer_storage(*query); }) || may_read_children(*query)) {
    return;
  }
  // Both statements have pushed a copy of their snapshot for this query.
  PopActiveSnapshot();
  PushCopiedSnapshot(GetTransactionSnapshot());
  UnregisterSnapshot(query->snapshot);
  query->snapshot = RegisterSnapshot(GetActiveSnapshot());
}

}  // namespace mpp
