#include "coordinator/access/open_readers.h"

#include <algorithm>
#include <map>
#include <span>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "executor/executor.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

// The owner of each executor's references to its tables.
std::map<const EState*, ResourceOwner> owners;

// Ends an entry when its executor's memory is freed.
struct Registration {
  ~Registration() { owners.erase(executor); }
  const EState* executor;
};

// After an error, an executor's memory can outlast its references.
void remove_released_readers(ResourceReleasePhase /*phase*/, bool /*is_commit*/,
                             bool /*is_top_level*/, void* /*argument*/) {
  std::erase_if(owners, [](const auto& entry) { return entry.second == CurrentResourceOwner; });
}

}  // namespace

void register_open_reader(const EState& executor) {
  const PlannedStmt& plan = *executor.es_plannedstmt;
  if (plan.commandType != CMD_SELECT || plan.hasModifyingCTE || plan.rowMarks != NIL) return;
  const bool has_distributed_table = std::ranges::any_of(
      std::span(executor.es_relations, executor.es_range_table_size),
      [](Relation relation) { return relation != nullptr && is_distributed_table(relation); });
  if (!has_distributed_table) return;
  if (static bool has_callback = false; !has_callback) {
    call_postgres([] { RegisterResourceReleaseCallback(remove_released_readers, nullptr); });
    has_callback = true;
  }
  make_in_context<Registration>(executor.es_query_cxt, &executor);
  owners[&executor] = CurrentResourceOwner;
}

std::vector<Snapshot> list_reader_snapshots(Relation table) {
  std::vector<Snapshot> snapshots;
  for (const auto& [executor, owner] : owners) {
    for (Relation relation : std::span(executor->es_relations, executor->es_range_table_size)) {
      if (relation == table) snapshots.push_back(executor->es_snapshot);
    }
  }
  return snapshots;
}

}  // namespace mpp
