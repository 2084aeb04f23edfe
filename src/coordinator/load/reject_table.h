#pragma once

// The option REJECT_TABLE. C-style code, which reports errors with ereport.

#include "postgres/server.h"

extern "C" {
#include "utils/queryenvironment.h"
#include "utils/tuplestore.h"
}

namespace mpp {

struct RejectedRow {
  // The strings other than `error` may be null.
  const char* file;
  uint64_t line_number;
  const char* column_name;
  const char* error;
  const char* content;
};

// Buffers the rows, because the session cannot run another statement in the middle of a load. Its
// memory belongs to the current context, so it needs no destructor.
class RejectTable {
 public:
  // Creates the table unless it exists, and checks that the user can insert into it.
  explicit RejectTable(const char* name);

  void add_row(const RejectedRow& row);
  // Call it once, after the load.
  void insert_rows();

 private:
  void run_statement(const char* statement);

  const char* insert_statement_;
  TupleDesc descriptor_;
  Tuplestorestate* rows_;
};

}  // namespace mpp
