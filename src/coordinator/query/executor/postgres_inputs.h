#pragma once

#include <memory>
#include <span>
#include <vector>

#include "coordinator/query/executor/postgres_statement.h"
#include "coordinator/query/executor/scan_description.h"

namespace mpp {

// The statements of a scan's PostgreSQL sources, whose rows the engine reads. Methods throw Error
// or PostgresError.
class PostgresInputs {
 public:
  explicit PostgresInputs(const ScanDescription& scan) : scan_(scan) {}

  // Keeps the running statements if none has had a reader.
  void start_statements();
  // See PostgresStatement::limit_recursion() for `limits_recursion`.
  std::vector<ExternalSource> create_readers(std::span<const size_t> indexes,
                                             bool limits_recursion);
  [[nodiscard]] QueryDesc* get_query_descriptor(size_t index) const {
    return statements_[index]->get_query_descriptor();
  }
  void finish_statements();
  // For statements that may have failed.
  void abandon_statements();

 private:
  const ScanDescription& scan_;
  std::vector<std::unique_ptr<PostgresStatement>> statements_;
  bool are_statements_used_ = false;
};

}  // namespace mpp
