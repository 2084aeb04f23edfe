#include "coordinator/load/reject_table.h"

#include <iterator>

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_type.h"
#include "common/string.h"
#include "executor/spi.h"
#include "mb/pg_wchar.h"
#include "utils/builtins.h"
#include "utils/regproc.h"
}

namespace mpp {
namespace {

constexpr const char* kColumnNames[] = {"file", "line", "column_name", "error", "content"};
constexpr int kColumnCount = std::size(kColumnNames);
constexpr int kLineIndex = 1;

}  // namespace

RejectTable::RejectTable(const char* name)
    : descriptor_(CreateTemplateTupleDesc(kColumnCount)),
      rows_(tuplestore_begin_heap(true, false, work_mem)) {
  for (int index = 0; index < kColumnCount; ++index) {
    TupleDescInitEntry(descriptor_, static_cast<AttrNumber>(index + 1), kColumnNames[index],
                       index == kLineIndex ? INT8OID : TEXTOID, -1, 0);
  }
  List* names = stringToQualifiedNameList(name, nullptr);
  const char* quoted_name = NameListToQuotedString(names);
  if (RangeVarGetRelid(makeRangeVarFromNameList(names), RowExclusiveLock, true) == InvalidOid) {
    run_statement(
        psprintf("CREATE TABLE %s (file pg_catalog.text, line bigint, column_name "
                 "pg_catalog.text, error pg_catalog.text, content pg_catalog.text)",
                 quoted_name));
  }
  insert_statement_ = psprintf(
      "INSERT INTO %s (file, line, column_name, error, content) SELECT * FROM mpp_rejected_rows",
      quoted_name);
  run_statement(psprintf("EXPLAIN %s", insert_statement_));
}

void RejectTable::add_row(const RejectedRow& row) {
  const bool has_valid_name =
      row.file == nullptr || pg_verifymbstr(row.file, static_cast<int>(strlen(row.file)), true);
  const char* const texts[] = {has_valid_name ? row.file : pg_clean_ascii(row.file, 0), "",
                               row.column_name, row.error, row.content};
  Datum values[kColumnCount];
  bool nulls[kColumnCount];
  for (int index = 0; index < kColumnCount; ++index) {
    nulls[index] = texts[index] == nullptr;
    values[index] = nulls[index] ? 0 : CStringGetTextDatum(texts[index]);
  }
  values[kLineIndex] = UInt64GetDatum(row.line_number);
  tuplestore_putvalues(rows_, descriptor_, values, nulls);
}

void RejectTable::insert_rows() {
  if (tuplestore_tuple_count(rows_) > 0) run_statement(insert_statement_);
  tuplestore_end(rows_);
}

void RejectTable::run_statement(const char* statement) {
  SPI_connect();
  EphemeralNamedRelationData relation{
      {.name = pstrdup("mpp_rejected_rows"),
       .tupdesc = descriptor_,
       .enrtype = ENR_NAMED_TUPLESTORE,
       .enrtuples = static_cast<double>(tuplestore_tuple_count(rows_))},
      rows_};
  SPI_register_relation(&relation);
  if (SPI_execute(statement, false, 0) < 0) elog(ERROR, "could not run \"%s\"", statement);
  SPI_finish();
}

}  // namespace mpp
