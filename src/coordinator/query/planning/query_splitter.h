#pragma once

#include "coordinator/query/planning/distributed_subplan.h"

namespace mpp {

struct SplitResult {
  // Why the engine cannot run the whole statement, or null if that is not known yet.
  const char* fallback_reason = nullptr;
  // DistributedSubplans.
  List* subplans = NIL;
  // The SELECT of an INSERT. Distributed as a whole, its rows can be written by the data nodes.
  const Query* insert_source = nullptr;
  // The result of list_changed_settings(). The engine evaluates stable expressions in advance, so
  // it gets none that PostgreSQL would evaluate between two rows with one of those settings.
  List* changed_settings = NIL;
  // The Queries into which PostgreSQL's planner may move a volatile filter. The engine runs at most
  // their aggregation.
  List* filtered_subqueries = NIL;
};

// Rewrites `statement`, which the engine cannot run as a whole, so that the largest parts that it
// can run are placeholders. C-style code.
void split_statement(Query* statement, SplitResult& result);

}  // namespace mpp
