#include "coordinator/access/open_readers.h"

#include <algorithm>
#include <map>
#include <span>

#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/recheck_plan.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/sysattr.h"
#include "executor/executor.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

struct Reader {
  PlanState* root;
  // That of its references to tables.
  ResourceOwner owner;
  bool has_row_marks;
};

std::map<const EState*, Reader> readers;

// Ends an entry when its executor's memory is freed.
struct Registration {
  ~Registration() { readers.erase(executor); }
  const EState* executor;
};

// After an error, an executor's memory can outlast its references.
void remove_released_readers(ResourceReleasePhase /*phase*/, bool /*is_commit*/,
                             bool /*is_top_level*/, void* /*argument*/) {
  std::erase_if(readers,
                [](const auto& entry) { return entry.second.owner == CurrentResourceOwner; });
}

// The scan of a whole query opens its tables itself, and so does its copy in a recheck.
size_t count_scan_references(const EState& executor, PlanState* root, Relation table) {
  size_t count = 0;
  for (PlanState* node : list_plan_nodes(executor, root)) {
    if (const EPQState* recheck = find_recheck(node); recheck && recheck->recheckestate)
      count += count_scan_references(*recheck->recheckestate, recheck->recheckplanstate, table);
    const auto* plan = as<CustomScan>(node->plan);
    if (!IsA(node, CustomScanState) || plan->methods != &kQueryScanMethods) continue;
    foreach_oid(table_oid, get_field<List>(plan->custom_private, kRelationOidsField)) {
      count += table_oid == table->rd_id ? 1 : 0;
    }
  }
  return count;
}

size_t count_references(const EState& executor, PlanState* root, Relation table) {
  return std::ranges::count(std::span(executor.es_relations, executor.es_range_table_size), table) +
         count_scan_references(executor, root, table);
}

// Returns whether `executor` is a part of a locking query, like the repetition of its subquery.
bool is_within_locking_query(const EState& executor) {
  return std::ranges::any_of(readers, [&](const auto& entry) {
    MemoryContext context = executor.es_query_cxt;
    while (context != nullptr && context != entry.first->es_query_cxt) context = context->parent;
    return context != nullptr && entry.second.has_row_marks;
  });
}

bool reads_ctids(const PlannedStmt& plan) {
  return call_postgres([&] {
    foreach_node(RTEPermissionInfo, table, plan.permInfos) {
      if (bms_is_member(SelfItemPointerAttributeNumber - FirstLowInvalidHeapAttributeNumber,
                        table->selectedCols))
        return true;
    }
    return false;
  });
}

}  // namespace

void register_open_reader(const QueryDesc& query) {
  const PlannedStmt& plan = *query.plannedstmt;
  if (plan.commandType != CMD_SELECT || plan.hasModifyingCTE) return;
  // A change of the locked rows by those ctids would find none of them after a rewrite.
  if (plan.rowMarks != NIL && reads_ctids(plan)) return;
  if (static bool has_callback = false; !has_callback) {
    call_postgres([] { RegisterResourceReleaseCallback(remove_released_readers, nullptr); });
    has_callback = true;
  }
  make_in_context<Registration>(query.estate->es_query_cxt, query.estate);
  const bool has_row_marks = plan.rowMarks != NIL || is_within_locking_query(*query.estate);
  readers[query.estate] = {query.planstate, CurrentResourceOwner, has_row_marks};
}

std::vector<ReaderReference> list_reader_references(Relation table) {
  std::vector<ReaderReference> references;
  for (const auto& [executor, reader] : readers) {
    references.insert(references.end(), count_references(*executor, reader.root, table),
                      {executor->es_snapshot, reader.has_row_marks});
  }
  return references;
}

}  // namespace mpp
