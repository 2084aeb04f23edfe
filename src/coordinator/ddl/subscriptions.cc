#include "coordinator/ddl/subscriptions.h"

#include <string_view>

#include "coordinator/catalog/storage_file.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "commands/defrem.h"
#include "utils/guc.h"
}

namespace mpp {

void check_subscription_options(Node* statement) {
  List* options = NIL;
  if (IsA(statement, CreateSubscriptionStmt)) {
    options = castNode(CreateSubscriptionStmt, statement)->options;
  } else if (IsA(statement, AlterSubscriptionStmt)) {
    options = castNode(AlterSubscriptionStmt, statement)->options;
  }
  foreach_node(DefElem, option, options) {
    if (std::string_view(option->defname) != "two_phase" || !defGetBoolean(option) ||
        call_cpp([] { return list_database_storages(MyDatabaseId).empty(); })) {
      continue;
    }
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a subscription in a database with distributed tables cannot have two_phase"),
            errdetail("A transaction that writes a distributed table cannot be prepared."),
            errhint("With two_phase = false, a prepared transaction is applied when it commits."));
  }
}

void disable_parallel_apply() {
  SetConfigOption("max_parallel_apply_workers_per_subscription", "0", PGC_POSTMASTER,
                  PGC_S_OVERRIDE);
}

}  // namespace mpp
