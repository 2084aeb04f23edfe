#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/query/executor/batch_store.h"
#include "coordinator/query/executor/postgres_statement.h"
#include "coordinator/query/executor/scan_description.h"

namespace mpp {

// The statements of a scan's PostgreSQL sources, whose rows the engine reads. Methods throw Error
// or PostgresError.
//
// The scans of foreign tables and the subqueries of subquery_values.cc are early sources. Each
// starts and runs to its end in a subtransaction of its own, before the query is bound, and only
// once. A foreign-data wrapper thus sets a remote savepoint before an error that the query may
// hide.
class PostgresInputs {
 public:
  explicit PostgresInputs(const ScanDescription& scan) : scan_(scan) {}

  // Keeps the running statements if none has had a reader.
  void start_statements();
  // Returns the error of a foreign table if `is_recoverable` accepts it. A subquery that fails in
  // that way only has no value.
  std::optional<Error> read_early_sources(absl::FunctionRef<bool(const Error&)> is_recoverable);
  // By the number of the source. The constants are allocated in CurrentMemoryContext.
  [[nodiscard]] std::map<int, Const*> make_subquery_values() const;
  // Exact for a source that was read early.
  [[nodiscard]] double estimate_row_count(size_t index) const;
  // See PostgresStatement::limit_recursion() for `limits_recursion`.
  std::vector<ExternalSource> create_readers(std::span<const size_t> indexes,
                                             bool limits_recursion);
  [[nodiscard]] QueryDesc* get_query_descriptor(size_t index) const {
    return inputs_[index].statement->get_query_descriptor();
  }
  // Returns the statements of the subqueries that have a value, or that would get one.
  [[nodiscard]] std::vector<QueryDesc*> list_subquery_statements() const;
  void finish_statements();
  // For statements that may have failed.
  void abandon_statements();

 private:
  struct Input {
    PlannedStmt* plan = nullptr;
    int number = 0;
    bool is_early = false;
    std::unique_ptr<PostgresStatement> statement;
    bool was_attempted = false;
    // All rows of an early source, once it has succeeded.
    std::shared_ptr<BatchStore> rows;
    size_t row_count = 0;
  };

  void list_inputs();
  void start_statement(Input& input) const;
  void read_rows(Input& input, size_t max_row_count) const;

  const ScanDescription& scan_;
  std::vector<Input> inputs_;
  bool are_statements_used_ = false;
};

}  // namespace mpp
