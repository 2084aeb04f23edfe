#include "coordinator/query/executor/postgres_inputs.h"

#include <utility>

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/speculative_run.h"
#include "coordinator/query/query_settings.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "executor/executor.h"
#include "utils/lsyscache.h"
}

namespace mpp {

void PostgresInputs::list_inputs() {
  if (!scan_.has_query() || !inputs_.empty()) return;
  foreach_ptr(List, source, scan_.get_postgres_sources()) {
    Input& input = inputs_.emplace_back();
    input.plan = get_field<PlannedStmt>(source, kStatementField);
    input.number = intVal(list_nth(source, kNodeNumberField));
    input.is_early = is_subquery_number(input.number) || reads_foreign_table(*input.plan);
  }
}

void PostgresInputs::start_statement(Input& input) const {
  scan_.context.run_in_context([&] {
    input.statement = std::make_unique<PostgresStatement>(input.plan, &scan_.get_executor(),
                                                          scan_.get_executor().es_param_list_info,
                                                          scan_.resource_owner);
  });
}

void PostgresInputs::start_statements() {
  list_inputs();
  const bool is_only_explained = (scan_.get_executor().es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0;
  const bool are_used = std::exchange(are_statements_used_, false);
  for (Input& input : inputs_) {
    if (input.is_early && !is_only_explained) continue;
    if (input.statement && are_used) std::exchange(input.statement, nullptr)->finish();
    if (!input.statement) start_statement(input);
  }
}

void PostgresInputs::read_rows(Input& input, size_t max_row_count) const {
  start_statement(input);
  const ExternalSource read_batch =
      input.statement->create_reader(std::min<size_t>(max_row_count, kBatchRowCount - 1) + 1);
  auto rows = std::make_shared<BatchStore>(get_session_memory_limit_bytes());
  input.row_count = 0;
  for (Batch batch; read_batch(batch);) {
    if ((input.row_count += batch.row_count) > max_row_count)
      throw UnsupportedQuery(fmt::format("a source with more than {} rows", max_row_count));
    rows->add_batch(batch);
  }
  input.rows = std::move(rows);
}

std::optional<Error> PostgresInputs::read_early_sources(
    absl::FunctionRef<bool(const Error&)> is_recoverable) {
  list_inputs();
  const bool can_refuse = is_recoverable(UnsupportedQuery(""));
  for (Input& input : inputs_) {
    const bool is_subquery = is_subquery_number(input.number);
    if (!input.is_early || input.rows || (is_subquery && input.was_attempted)) continue;
    input.was_attempted = true;
    const size_t max_row_count = is_subquery ? 1 : (can_refuse ? kMaxForeignRowCount : SIZE_MAX);
    std::optional<Error> error =
        run_speculatively([&] { read_rows(input, max_row_count); },
                          [&](const Error& cause) {
                            return is_subquery ? is_evaluation_error(cause) : is_recoverable(cause);
                          });
    if (!error) continue;
    if (input.statement) std::exchange(input.statement, nullptr)->abandon();
    if (!is_subquery) return error;
  }
  return std::nullopt;
}

std::map<int, Const*> PostgresInputs::make_subquery_values() const {
  std::map<int, Const*> values;
  for (const Input& input : inputs_) {
    if (!is_subquery_number(input.number) || !input.rows) continue;
    const FormData_pg_attribute& column =
        *TupleDescAttr(input.statement->get_query_descriptor()->tupDesc, 0);
    bool is_null = true;
    Datum value = 0;
    if (Batch batch; input.rows->read_batch(0, batch))
      value = DatumConverter(get_engine_type(column.atttypid, -1))
                  .to_datum(batch.columns[0], 0, is_null);
    values[input.number] = call_postgres([&] {
      return makeConst(column.atttypid, column.atttypmod, column.attcollation, column.attlen, value,
                       is_null, column.attbyval);
    });
  }
  return values;
}

double PostgresInputs::estimate_row_count(size_t index) const {
  if (index < inputs_.size() && inputs_[index].rows)
    return static_cast<double>(std::max<size_t>(inputs_[index].row_count, 1));
  List* source = get_field<List>(scan_.get_postgres_sources(), static_cast<int>(index));
  return get_field<PlannedStmt>(source, kStatementField)->planTree->plan_rows;
}

std::vector<ExternalSource> PostgresInputs::create_readers(std::span<const size_t> indexes,
                                                           bool limits_recursion) {
  are_statements_used_ = true;
  std::vector<ExternalSource> readers;
  for (const size_t index : indexes) {
    const Input& input = inputs_[index];
    if (input.rows) {
      readers.emplace_back([rows = input.rows, batch_index = size_t{0}](Batch& batch) mutable {
        return rows->read_batch(batch_index++, batch);
      });
      continue;
    }
    if (limits_recursion) input.statement->limit_recursion();
    readers.push_back(input.statement->create_reader());
  }
  return readers;
}

std::vector<QueryDesc*> PostgresInputs::list_subquery_statements() const {
  std::vector<QueryDesc*> statements;
  for (const Input& input : inputs_) {
    if (is_subquery_number(input.number) && input.statement)
      statements.push_back(input.statement->get_query_descriptor());
  }
  return statements;
}

void PostgresInputs::finish_statements() {
  for (const Input& input : std::exchange(inputs_, {})) {
    if (input.statement) input.statement->finish();
  }
}

void PostgresInputs::abandon_statements() {
  for (Input& input : inputs_) {
    if (input.statement && !input.rows) std::exchange(input.statement, nullptr)->abandon();
  }
}

}  // namespace mpp
