#include "coordinator/cluster/session/snapshot_catalog.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "postgres/catalog_rows.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_am_d.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_partitioned_table.h"
}

namespace mpp {
namespace {

// A younger row keeps an unambiguous raw xmin for at least as many further transactions.
constexpr Gxid kMaxUnrecordedAge = Gxid{1} << 31;

std::pair<Oid, Oid> make_inserter_link(HeapTuple row) {
  return {HeapTupleHeaderGetRawXmin(row->t_data), InvalidOid};
}

bool is_other_temporary_schema(Oid schema_oid) {
  return call_postgres([&] { return isOtherTempNamespace(schema_oid); });
}

// Any role can create thousands of temporary tables, which must not fill the list of snapshots.
bool is_recorded_parent(Oid relation_oid, Snapshot snapshot) {
  const FormData_pg_class* relation = find_relation_row(relation_oid, snapshot);
  return relation != nullptr && !is_other_temporary_schema(relation->relnamespace) &&
         (relation->relkind == RELKIND_PARTITIONED_TABLE ||
          (relation->relkind == RELKIND_RELATION && relation->relam != HEAP_TABLE_AM_OID));
}

// C-style code.
bool is_committed_after(TransactionId xid, Snapshot snapshot) {
  return XidInMVCCSnapshot(xid, snapshot) && !TransactionIdIsCurrentTransactionId(xid) &&
         TransactionIdDidCommit(xid);
}

// C-style code.
bool is_changed_after(HeapTupleHeader row, Snapshot snapshot) {
  const bool is_inserted = is_committed_after(HeapTupleHeaderGetXmin(row), snapshot);
  if ((row->t_infomask & HEAP_XMAX_INVALID) != 0 || HEAP_XMAX_IS_LOCKED_ONLY(row->t_infomask))
    return is_inserted;
  return is_inserted || is_committed_after(HeapTupleHeaderGetUpdateXid(row), snapshot);
}

}  // namespace

InheritanceLinks read_catalog_links(Snapshot snapshot, Gxid xmin) {
  // The first command sees no change of its own transaction.
  SnapshotData committed_state = *snapshot;
  committed_state.curcid = FirstCommandId;
  std::set<std::pair<Oid, Oid>> links;
  // An id from `xmin` on could also be that of a running subtransaction, which no snapshot lists.
  const auto add_ambiguous_inserter = [&](HeapTuple row) {
    const Gxid gxid = get_inserter_gxid(row);
    if (gxid >= xmin || xmin - gxid > kMaxUnrecordedAge) links.insert(make_inserter_link(row));
  };
  absl::flat_hash_map<Oid, bool> is_recorded_by_parent;
  visit_catalog_rows(InheritsRelationId, &committed_state, [&](HeapTuple row) {
    const auto& link = get_form<FormData_pg_inherits>(row);
    if (link.inhdetachpending) return;
    const auto [parent, is_new] = is_recorded_by_parent.try_emplace(link.inhparent);
    if (is_new) parent->second = is_recorded_parent(link.inhparent, &committed_state);
    if (!parent->second) return;
    links.emplace(link.inhrelid, link.inhparent);
    add_ambiguous_inserter(row);
  });
  visit_catalog_rows(PartitionedRelationId, &committed_state, [&](HeapTuple row) {
    const Oid oid = get_form<FormData_pg_partitioned_table>(row).partrelid;
    if (!is_recorded_by_parent.contains(oid) && is_recorded_parent(oid, &committed_state))
      links.emplace(oid, oid);
  });
  visit_catalog_rows(ConstraintRelationId, &committed_state, [&](HeapTuple row) {
    const auto& constraint = get_form<FormData_pg_constraint>(row);
    const bool is_of_domain = constraint.contypid != InvalidOid;
    if (constraint.oid < FirstNormalObjectId ||
        (!is_of_domain && constraint.contype != CONSTRAINT_PRIMARY) ||
        is_other_temporary_schema(constraint.connamespace))
      return;
    // The history of every table with that domain depends on this entry, at any later time.
    if (is_of_domain) links.insert(make_inserter_link(row));
    add_ambiguous_inserter(row);
  });
  return {links.begin(), links.end()};
}

Gxid get_inserter_gxid(HeapTuple row) {
  const Gxid next_gxid = U64FromFullTransactionId(ReadNextFullTransactionId());
  return next_gxid - (static_cast<uint32>(next_gxid) - HeapTupleHeaderGetRawXmin(row->t_data));
}

bool is_row_in_snapshot(HeapTuple row, const RetainedSnapshot& past) {
  return get_inserter_gxid(row) < past.snapshot.get_xmin() ||
         std::ranges::binary_search(past.inheritance, make_inserter_link(row));
}

// `snapshot` keeps every later version of a link from being pruned. The start of a concurrent
// detachment deletes the version without `inhdetachpending`.
void check_children_are_unchanged(Snapshot snapshot, absl::FunctionRef<bool(Oid)> is_read) {
  absl::flat_hash_set<Oid> parent_oids;
  visit_catalog_rows(InheritsRelationId, SnapshotAny, [&](HeapTuple row) {
    const auto& link = get_form<FormData_pg_inherits>(row);
    if (!link.inhdetachpending &&
        call_postgres([&] { return is_changed_after(row->t_data, snapshot); }))
      parent_oids.insert(link.inhparent);
  });
  for (const Oid parent_oid : parent_oids) {
    if (is_read(parent_oid) &&
        (is_recorded_parent(parent_oid, snapshot) || is_recorded_parent(parent_oid, nullptr)))
      throw_concurrent_partition_change();
  }
}

}  // namespace mpp
