#include "coordinator/query/binder/member_lists.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

extern "C" {
#include "access/table.h"
#include "access/transam.h"
#include "catalog/pg_inherits.h"
#include "partitioning/partdesc.h"
#include "utils/rel.h"
}

namespace mpp {
namespace {

constexpr int kMaxPlanningAttemptCount = 20;

struct MemberList {
  Oid parent_oid = InvalidOid;
  // Sorted, and without `parent_oid`.
  std::vector<Oid> member_oids;
};

// The lists of a nested planner call, as for a PostgreSQL source, also count for its caller.
std::vector<MemberList> recorded_lists;
int planning_depth = 0;

// Returns whether `query` can read a table with members, also through an inlined function.
// PostgreSQL's planner does not expand a table without children, so its list is recorded here.
bool record_childless_tables(Query* query) {
  bool may_have_members = false;
  visit_descendants(query, [&](Node* node, Index) {
    may_have_members |= IsA(node, FuncExpr) && as<FuncExpr>(node)->funcid >= FirstNormalObjectId;
    if (!IsA(node, RangeTblEntry)) return;
    const RangeTblEntry& entry = *as<RangeTblEntry>(node);
    if (entry.rtekind != RTE_RELATION || !entry.inh || entry.relid < FirstNormalObjectId) return;
    may_have_members = true;
    if (!call_postgres([&] { return has_subclass(entry.relid); })) {
      record_member_list(entry.relid, {});
    }
  });
  return may_have_members;
}

// Compares the recorded lists from `first_index` on.
bool has_consistent_members(const PlannedStmt& statement, size_t first_index) {
  absl::flat_hash_map<Oid, const MemberList*> first_lists;
  std::vector<Oid> changed_oids;
  for (const MemberList& list : std::span(recorded_lists).subspan(first_index)) {
    const MemberList* first_list = first_lists.try_emplace(list.parent_oid, &list).first->second;
    std::ranges::set_symmetric_difference(first_list->member_oids, list.member_oids,
                                          std::back_inserter(changed_oids));
  }
  return std::ranges::none_of(
      changed_oids, [&](Oid oid) { return list_member_oid(statement.relationOids, oid); });
}

// C-style code. If it were inlined into PG_TRY, GCC would warn of clobbered variables.
[[gnu::noinline]] PlannedStmt* plan_until_consistent(Query* query,
                                                     absl::FunctionRef<PlannedStmt*(Query*)> plan) {
  const size_t first_index = recorded_lists.size();
  for (int attempt = 0; attempt < kMaxPlanningAttemptCount; ++attempt) {
    if (!call_cpp([&] { return record_childless_tables(query); })) return plan(query);
    // The planner changes its input.
    PlannedStmt* statement = plan(std::exchange(query, copy_node(query)));
    if (call_cpp([&] { return has_consistent_members(*statement, first_index); })) return statement;
    recorded_lists.resize(first_index);
  }
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg("partitions were attached or detached during each of %d attempts to plan the "
                 "statement",
                 kMaxPlanningAttemptCount));
}

// C-style code.
void record_parent_entry(PlannerInfo* root, Index index) {
  const RangeTblEntry& entry = *root->simple_rte_array[index];
  if (entry.relkind == RELKIND_PARTITIONED_TABLE) {
    Relation table = table_open(entry.relid, NoLock);
    PartitionDesc partitions = PartitionDirectoryLookup(root->glob->partition_directory, table);
    call_cpp(
        [&] { record_member_list(entry.relid, std::span(partitions->oids, partitions->nparts)); });
    table_close(table, NoLock);
    return;
  }
  call_cpp([&] {
    std::vector<Oid> child_oids;
    foreach_node(AppendRelInfo, child, root->append_rel_list) {
      if (child->parent_relid != index) continue;
      child_oids.push_back(root->simple_rte_array[child->child_relid]->relid);
    }
    record_member_list(entry.relid, child_oids);
  });
}

}  // namespace

PlannedStmt* plan_with_consistent_members(Query* query,
                                          absl::FunctionRef<PlannedStmt*(Query*)> plan) {
  PlannedStmt* volatile statement = nullptr;
  if (planning_depth++ == 0) recorded_lists.clear();
  PG_TRY();
  {
    statement = plan_until_consistent(query, plan);
  }
  PG_FINALLY();
  {
    --planning_depth;
  }
  PG_END_TRY();
  return statement;
}

void record_member_list(Oid parent_oid, std::span<const Oid> member_oids) {
  if (planning_depth == 0) return;
  std::vector<Oid> sorted_oids(member_oids.begin(), member_oids.end());
  std::erase(sorted_oids, parent_oid);
  std::ranges::sort(sorted_oids);
  recorded_lists.push_back({parent_oid, std::move(sorted_oids)});
}

void record_expanded_members(PlannerInfo* root, const RelOptInfo& relation,
                             const RangeTblEntry& entry) {
  if (!entry.inh || relation.reloptkind != RELOPT_BASEREL) return;
  // The planner calls no hook for the members of a relation that it has proven empty.
  for (int index = 1; index < root->simple_rel_array_size; ++index) {
    const RelOptInfo* member = root->simple_rel_array[index];
    if (member == nullptr || (member != &relation && member->top_parent != &relation)) continue;
    const RangeTblEntry& member_entry = *root->simple_rte_array[index];
    if (member_entry.rtekind == RTE_RELATION && member_entry.inh) record_parent_entry(root, index);
  }
}

}  // namespace mpp
