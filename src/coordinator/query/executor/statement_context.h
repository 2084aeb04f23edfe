#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// The role and search_path with which a statement was started. PostgreSQL plans a cursor and checks
// its privileges with those, whichever role fetches from it. Methods throw Error or PostgresError.
class StatementContext {
 public:
  StatementContext();

  // Calls `function`, which may plan or initialize a part of the statement but fetch no row.
  void run_in_context(absl::FunctionRef<void()> function) const;
  // If another role is current, raises 42501 for a function in `node` that the statement's role may
  // not execute.
  void check_function_privileges(void* node) const;

 private:
  Oid role_oid_;
  std::string search_path_;
};

}  // namespace mpp
