#include "coordinator/access/open_readers.h"

#include <map>

#include "coordinator/query/analysis/postgres_tree.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/sysattr.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

struct Reader {
  PlanState* root;
  // That of its references to tables.
  ResourceOwner owner;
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

// C-style code. `scans` is the address of a List.
bool collect_query_scans(PlanState* node, void* scans) {
  if (node == nullptr) return false;
  if (IsA(node, CustomScanState) && as<CustomScan>(node->plan)->methods == &kQueryScanMethods)
    *static_cast<List**>(scans) = list_append_unique_ptr(*static_cast<List**>(scans), node);
  return planstate_tree_walker(node, collect_query_scans, scans);
}

// C-style code. The scan of a whole query opens its tables itself.
size_t count_references(const EState& executor, PlanState* root, Relation table) {
  size_t count = 0;
  for (Index index = 0; index < executor.es_range_table_size; ++index)
    count += executor.es_relations[index] == table ? 1 : 0;
  List* scans = NIL;
  collect_query_scans(root, static_cast<void*>(&scans));
  foreach_ptr(PlanState, subplan, executor.es_subplanstates) {
    collect_query_scans(subplan, static_cast<void*>(&scans));
  }
  foreach_ptr(PlanState, scan, scans) {
    const auto* plan = as<CustomScan>(scan->plan);
    foreach_oid(table_oid, get_field<List>(plan->custom_private, kRelationOidsField)) {
      count += table_oid == table->rd_id ? 1 : 0;
    }
  }
  return count;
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
  readers[query.estate] = {query.planstate, CurrentResourceOwner};
}

std::vector<ReaderReference> list_reader_references(Relation table) {
  std::vector<ReaderReference> references;
  for (const auto& [executor, reader] : readers) {
    const size_t count =
        call_postgres([&] { return count_references(*executor, reader.root, table); });
    references.insert(references.end(), count,
                      {executor->es_snapshot, executor->es_plannedstmt->rowMarks != NIL});
  }
  return references;
}

}  // namespace mpp
