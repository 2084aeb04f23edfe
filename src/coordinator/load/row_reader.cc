#include "coordinator/load/row_reader.h"

#include "execution/load/json_lines.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "nodes/miscnodes.h"
}

namespace mpp {

RowReader::RowReader(CopyFromState state, const CopyFormat& format, RejectTable* reject_table,
                     LocateRow locate_row)
    : CopyFromRoutine(*state->routine),
      state_(state),
      postgres_routine_(state->routine),
      format_(format),
      reject_table_(reject_table),
      locate_row_(std::move(locate_row)),
      spans_(format.target_columns.size()),
      json_fields_(spans_.size()) {
  if (format.file_format == FileFormat::kJsonLines && GetDatabaseEncoding() != PG_UTF8)
    throw Error(sqlstate::kFeatureNotSupported, "FORMAT jsonl requires a database in UTF8");
  CopyFromOneRow = read_row;
  state->routine = this;
  if (state->escontext != nullptr) state->escontext->details_wanted = true;
}

bool RowReader::read_row(CopyFromState state, ExprContext* context, Datum* values, bool* nulls) {
  auto& reader = const_cast<RowReader&>(static_cast<const RowReader&>(*state->routine));
  const bool is_json = reader.format_.file_format == FileFormat::kJsonLines;
  char** fields = nullptr;
  int field_count = 0;
  do {
    CHECK_FOR_INTERRUPTS();
    if (!NextCopyFromRawFields(state, &fields, &field_count)) return false;
  } while (is_json && state->line_buf.data[strspn(state->line_buf.data, " \t")] == '\0');
  const bool is_valid =
      (is_json ? reader.split_json_fields() : reader.check_field_count(field_count)) &&
      reader.convert_fields(is_json ? reader.json_fields_.data() : fields, context, values, nulls);
  if (!is_valid) reader.reject_row();
  state->cur_attname = state->cur_attval = nullptr;
  return true;
}

bool RowReader::split_json_fields() {
  call_cpp([this] {
    texts_.clear();
    json_error_ = split_json_line(std::string_view(state_->line_buf.data, state_->line_buf.len),
                                  format_.target_columns, texts_, spans_.data());
  });
  if (json_error_) return report_error(ERRCODE_BAD_COPY_FILE_FORMAT, json_error_->c_str());
  for (size_t index = 0; index < spans_.size(); ++index)
    json_fields_[index] = spans_[index].is_null() ? nullptr : &texts_[spans_[index].offset];
  return true;
}

bool RowReader::check_field_count(int field_count) {
  const int column_count = list_length(state_->attnumlist);
  if (field_count == column_count) return true;
  return report_error(ERRCODE_BAD_COPY_FILE_FORMAT,
                      psprintf("the line has %d fields instead of %d", field_count, column_count));
}

bool RowReader::convert_fields(char** fields, ExprContext* context, Datum* values, bool* nulls) {
  const CopyFormatOptions& options = state_->opts;
  // Such a trigger can replace a NULL.
  const TriggerDesc* triggers = state_->rel->trigdesc;
  const bool rejects_nulls =
      reject_table_ != nullptr && (triggers == nullptr || !triggers->trig_insert_before_row);
  foreach_int(number, state_->attnumlist) {
    const int index = number - 1;
    Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(state_->rel), index);
    char* text = *fields++;
    if (text == nullptr) {
      if (options.force_notnull_flags[index]) text = options.null_print;
    } else if (options.force_null_flags[index] && strcmp(text, options.null_print) == 0) {
      text = nullptr;
    }
    state_->cur_attname = NameStr(attribute->attname);
    state_->cur_attval = text;
    nulls[index] = text == nullptr;
    if (state_->defaults[index]) {
      values[index] = ExecEvalExpr(state_->defexprs[index], context, &nulls[index]);
    } else if (!InputFunctionCallSafe(&state_->in_functions[index], text,
                                      state_->typioparams[index], attribute->atttypmod,
                                      reinterpret_cast<Node*>(state_->escontext), &values[index])) {
      return false;
    }
    if (rejects_nulls && nulls[index] && attribute->attnotnull) {
      return report_error(ERRCODE_NOT_NULL_VIOLATION,
                          psprintf("null value in column \"%s\" violates not-null constraint",
                                   state_->cur_attname));
    }
  }
  return true;
}

bool RowReader::report_error(int sqlstate, const char* message) {
  ereturn(reinterpret_cast<Node*>(state_->escontext), false, errcode(sqlstate),
          errmsg_internal("%s", message));
}

void RowReader::reject_row() {
  ++state_->num_errors;
  RejectedRow row{nullptr, state_->cur_lineno, state_->cur_attname,
                  state_->escontext->error_data->message, state_->line_buf.data};
  locate_row_(row);
  if (reject_table_ != nullptr) reject_table_->add_row(row);
  if (state_->opts.log_verbosity != COPY_LOG_VERBOSITY_VERBOSE) return;
  ereport(NOTICE, errmsg("skipping line " UINT64_FORMAT ": %s", row.line_number, row.error));
}

}  // namespace mpp
