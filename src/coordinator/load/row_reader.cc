#include "coordinator/load/row_reader.h"

#include <algorithm>

#include "execution/load/copy_lines.h"
#include "execution/load/json_lines.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/relation.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "nodes/miscnodes.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

bool is_blank_json_line(std::string_view line) {
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line.find_first_not_of(" \t") == line.npos;
}

}  // namespace
namespace {

// C-style code, as is the next function.
bool may_have_triggers(Oid table_oid) {
  HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(table_oid));
  if (tuple == nullptr) return false;
  const bool result = reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple))->relhastriggers;
  ReleaseSysCache(tuple);
  return result;
}

// Returns whether the table or a partition has a trigger that can replace a NULL.
bool has_before_insert_trigger(Relation relation) {
  List* table_oids = relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE
                         ? list_inheritors(RelationGetRelid(relation))
                         : lappend_oid(NIL, RelationGetRelid(relation));
  foreach_oid(table_oid, table_oids) {
    // The load must not wait for a partition that it does not write.
    if (!may_have_triggers(table_oid)) continue;
    Relation table = try_relation_open(table_oid, AccessShareLock);
    if (table == nullptr) continue;
    const bool has_trigger = table->trigdesc != nullptr && table->trigdesc->trig_insert_before_row;
    relation_close(table, AccessShareLock);
    if (has_trigger) return true;
  }
  return false;
}

}  // namespace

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
  while (reader.read_line(context, values, nulls)) {
    state->cur_attname = state->cur_attval = nullptr;
    if (!std::exchange(reader.is_row_excluded_, false)) return true;
    // NextCopyFrom() does both only between the calls of this function.
    ResetExprContext(context);
    std::fill_n(state->defaults, RelationGetDescr(state->rel)->natts, false);
  }
  return false;
}

bool RowReader::read_line(ExprContext* context, Datum* values, bool* nulls) {
  const bool is_json = format_.file_format == FileFormat::kJsonLines;
  char** fields = nullptr;
  int field_count = 0;
  do {
    CHECK_FOR_INTERRUPTS();
    if (!NextCopyFromRawFields(state_, &fields, &field_count)) return false;
  } while (is_json && is_blank_json_line(state_->line_buf.data));
  const bool is_valid =
      (is_json ? split_json_fields() : check_field_count(field_count)) &&
      convert_fields(is_json ? json_fields_.data() : fields, context, values, nulls);
  if (!is_valid) reject_row();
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
  }
  return reject_table_ == nullptr || check_not_null(context, values, nulls);
}

bool RowReader::check_not_null(ExprContext* context, Datum* values, bool* nulls) {
  foreach_int(number, state_->attnumlist) {
    Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(state_->rel), number - 1);
    if (!nulls[number - 1] || !attribute->attnotnull) continue;
    if (!has_insert_trigger_) has_insert_trigger_ = has_before_insert_trigger(state_->rel);
    if (*has_insert_trigger_) return true;
    is_row_excluded_ = !is_included(context, values, nulls);
    if (is_row_excluded_) return true;
    state_->cur_attname = NameStr(attribute->attname);
    state_->cur_attval = nullptr;
    return report_error(
        ERRCODE_NOT_NULL_VIOLATION,
        psprintf("null value in column \"%s\" violates not-null constraint", state_->cur_attname));
  }
  return true;
}

// PostgreSQL does not get the row afterwards, so this is its only evaluation of the WHERE clause.
bool RowReader::is_included(ExprContext* context, Datum* values, bool* nulls) {
  if (state_->qualexpr == nullptr) return true;
  TupleDesc descriptor = RelationGetDescr(state_->rel);
  TupleTableSlot* slot = MakeSingleTupleTableSlot(descriptor, &TTSOpsVirtual);
  std::copy_n(values, descriptor->natts, slot->tts_values);
  std::copy_n(nulls, descriptor->natts, slot->tts_isnull);
  for (const int index : std::span(state_->defmap, state_->num_defaults))
    slot->tts_values[index] =
        ExecEvalExpr(state_->defexprs[index], context, &slot->tts_isnull[index]);
  slot->tts_tableOid = RelationGetRelid(state_->rel);
  context->ecxt_scantuple = ExecStoreVirtualTuple(slot);
  const bool result = ExecQual(state_->qualexpr, context);
  context->ecxt_scantuple = nullptr;
  ExecDropSingleTupleTableSlot(slot);
  return result;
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
