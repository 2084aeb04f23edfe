#pragma once

#include <functional>
#include <string>
#include <vector>

#include "coordinator/load/reject_table.h"
#include "execution/load/copy_tokenizer.h"

extern "C" {
#include "commands/copyapi.h"
#include "commands/copyfrom_internal.h"
}

namespace mpp {

// Replaces PostgreSQL's conversion of a line into a row, for FORMAT jsonl and REJECT_TABLE.
class RowReader : CopyFromRoutine {
 public:
  // Sets the file of a row, and makes its line number relative to that file. Must not throw.
  using LocateRow = std::function<void(RejectedRow&)>;

  // Installs the reader in `state` for its lifetime. `reject_table` may be null.
  RowReader(CopyFromState state, const CopyFormat& format, RejectTable* reject_table,
            LocateRow locate_row);
  RowReader(const RowReader&) = delete;
  ~RowReader() { state_->routine = postgres_routine_; }

 private:
  // C-style code, as are the methods below.
  static bool read_row(CopyFromState state, ExprContext* context, Datum* values, bool* nulls);
  // Returns false at the end of the input.
  bool read_line(ExprContext* context, Datum* values, bool* nulls);
  // These four save or raise the error of an invalid line, and return false for it.
  bool split_json_fields();
  bool check_field_count(int field_count);
  bool convert_fields(char** fields, ExprContext* context, Datum* values, bool* nulls);
  bool check_not_null(ExprContext* context, Datum* values, bool* nulls);
  bool is_included(ExprContext* context, Datum* values, bool* nulls);
  bool report_error(int sqlstate, const char* message);
  void reject_row();

  CopyFromState state_;
  const CopyFromRoutine* const postgres_routine_;
  const CopyFormat& format_;
  RejectTable* const reject_table_;
  const LocateRow locate_row_;
  // Set at the first NULL for a NOT NULL column.
  std::optional<bool> has_insert_trigger_;
  // The current row has such a NULL, and fails the WHERE clause.
  bool is_row_excluded_ = false;
  // Of the current JSON line.
  std::string texts_;
  std::vector<FieldSpan> spans_;
  std::vector<char*> json_fields_;
  std::optional<std::string> json_error_;
};

}  // namespace mpp
