#pragma once

// The error for a query that cannot define an incremental view.

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/binder/bound_query.h"

namespace mpp {

class UnsupportedView : public UnsupportedQuery {
 public:
  // `feature` completes the message "an incremental view cannot have".
  UnsupportedView(std::string_view feature, std::string_view hint);
};

// Throws an UnsupportedView whose message ends with `expression`, which is a part of `query`.
[[noreturn]] void refuse_view_expression(Query* query, Node* expression, std::string_view feature,
                                         std::string_view hint);

}  // namespace mpp
