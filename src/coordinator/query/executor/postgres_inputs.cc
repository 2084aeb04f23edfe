#include "coordinator/query/executor/postgres_inputs.h"

#include <utility>

namespace mpp {

void PostgresInputs::start_statements() {
  if (std::exchange(are_statements_used_, false)) finish_statements();
  if (!scan_.has_query() || !statements_.empty()) return;
  foreach_ptr(List, source, scan_.get_postgres_sources()) {
    scan_.context.run_in_context([&] {
      statements_.push_back(std::make_unique<PostgresStatement>(
          get_field<PlannedStmt>(source, kStatementField), &scan_.get_executor(),
          scan_.get_executor().es_param_list_info, scan_.resource_owner));
    });
  }
}

std::vector<ExternalSource> PostgresInputs::create_readers(std::span<const size_t> indexes,
                                                           bool limits_recursion) {
  are_statements_used_ = true;
  std::vector<ExternalSource> readers;
  for (const size_t index : indexes) {
    if (limits_recursion) statements_[index]->limit_recursion();
    readers.push_back(statements_[index]->create_reader());
  }
  return readers;
}

void PostgresInputs::finish_statements() {
  for (const auto& statement : std::exchange(statements_, {})) statement->finish();
}

void PostgresInputs::abandon_statements() {
  for (const auto& statement : std::exchange(statements_, {})) statement->abandon();
}

}  // namespace mpp
