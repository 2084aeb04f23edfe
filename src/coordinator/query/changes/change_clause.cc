#include "coordinator/query/changes/change_clause.h"

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "access/tsmapi.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_type_d.h"
#include "nodes/pathnodes.h"
#include "parser/parse_func.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/regproc.h"
}

namespace mpp {
namespace {

constexpr std::string_view kNullValueNotAllowed = "22004";

// The names are one array, because PostgreSQL refuses a NULL argument of a sampling method.
enum ClauseArgument { kTableOidArgument, kSnapshotNamesArgument, kClauseArgumentCount };

void estimate_scan_size(PlannerInfo* /*root*/, RelOptInfo* table, List* /*arguments*/,
                        BlockNumber* page_count, double* row_count) {
  *page_count = table->pages;
  *row_count = table->tuples;
}

void save_arguments(SampleScanState* scan, Datum* arguments, int /*argument_count*/,
                    uint32 /*seed*/) {
  MemoryContext previous_context = MemoryContextSwitchTo(scan->ss.ps.state->es_query_cxt);
  Datum* copies = palloc_array(Datum, kClauseArgumentCount);
  copies[kTableOidArgument] = arguments[kTableOidArgument];
  copies[kSnapshotNamesArgument] =
      PointerGetDatum(PG_DETOAST_DATUM_COPY(arguments[kSnapshotNamesArgument]));
  scan->tsm_state = copies;
  MemoryContextSwitchTo(previous_context);
}

// The access method of distributed tables returns the rows without this callback.
OffsetNumber refuse_heap_scan(SampleScanState* /*scan*/, BlockNumber /*block_number*/,
                              OffsetNumber /*max_offset*/) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("cannot read the changes of a table that is not distributed"));
}

constexpr TsmRoutine kChangeScanMethod{.type = T_TsmRoutine,
                                       .repeatable_across_scans = true,
                                       .SampleScanGetSampleSize = estimate_scan_size,
                                       .BeginSampleScan = save_arguments,
                                       .NextSampleTuple = refuse_heap_scan};

ChangeRequest decode_arguments(Datum table_oid, Datum snapshot_names) {
  Datum* names = nullptr;
  bool* nulls = nullptr;
  int name_count = 0;
  call_postgres([&] {
    deconstruct_array_builtin(DatumGetArrayTypeP(snapshot_names), TEXTOID, &names, &nulls,
                              &name_count);
  });
  return make_change_request(DatumGetObjectId(table_oid), {names[0], nulls[0]},
                             {names[1], nulls[1]});
}

}  // namespace

ChangeRequest make_change_request(Oid table_oid, NullableDatum from_snapshot,
                                  NullableDatum to_snapshot) {
  if (from_snapshot.isnull) throw Error(kNullValueNotAllowed, "from_snapshot must not be null");
  const auto decode_name = [](NullableDatum name) -> std::string {
    return call_postgres([&] { return TextDatumGetCString(name.value); });
  };
  ChangeRequest request{table_oid, decode_name(from_snapshot)};
  if (!to_snapshot.isnull) request.to_snapshot = decode_name(to_snapshot);
  return request;
}

TableSampleClause* make_change_clause(Oid table_oid, List* snapshot_names) {
  ArrayExpr* names = makeNode(ArrayExpr);
  names->array_typeid = TEXTARRAYOID;
  names->array_collid = DEFAULT_COLLATION_OID;
  names->element_typeid = TEXTOID;
  names->elements = snapshot_names;
  names->location = -1;
  TableSampleClause* clause = makeNode(TableSampleClause);
  const Oid argument_type_oid = INTERNALOID;
  clause->tsmhandler =
      LookupFuncName(stringToQualifiedNameList("mpp.get_change_scan_method", nullptr), 1,
                     &argument_type_oid, false);
  Const* table =
      makeConst(REGCLASSOID, -1, InvalidOid, sizeof(Oid), ObjectIdGetDatum(table_oid), false, true);
  clause->args = lappend(lappend(NIL, table), names);
  return clause;
}

ChangeRequest decode_change_clause(const List* constants) {
  return decode_arguments(list_nth_node(Const, constants, kTableOidArgument)->constvalue,
                          list_nth_node(Const, constants, kSnapshotNamesArgument)->constvalue);
}

std::optional<ChangeRequest> find_change_request(const SampleScanState& scan) {
  if (scan.tsmroutine != &kChangeScanMethod) return std::nullopt;
  const auto* arguments = as<Datum>(scan.tsm_state);
  return decode_arguments(arguments[kTableOidArgument], arguments[kSnapshotNamesArgument]);
}

bool is_change_scan(const RangeTblEntry& entry) {
  return entry.tablesample != nullptr && call_postgres([&] {
                                           return GetTsmRoutine(entry.tablesample->tsmhandler);
                                         }) == &kChangeScanMethod;
}

bool is_change_query(const Query& query) {
  return list_length(query.rtable) == 1 &&
         is_change_scan(*linitial_node(RangeTblEntry, query.rtable));
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_change_scan_method);
Datum mpp_get_change_scan_method(FunctionCallInfo /*fcinfo*/) {
  return PointerGetDatum(&mpp::kChangeScanMethod);
}
}
