// Runs the calls of mpp.get_changes that change_expansion.h has left in a statement.

#include "coordinator/query/changes/table_history.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "executor/spi.h"
#include "executor/tstoreReceiver.h"
#include "funcapi.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// C-style code, as is the rest of this file.
List* list_distributed_members(Oid row_type_oid) {
  const Oid table_oid = get_typ_typrelid(row_type_oid);
  if (table_oid == InvalidOid || get_rel_relkind(table_oid) == RELKIND_COMPOSITE_TYPE) {
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("row_type has type %s, which is not the row type of a table",
                   format_type_be(row_type_oid)),
            errhint("Pass NULL::table_name."));
  }
  List* member_oids = call_cpp([&] { return list_table_members(table_oid); });
  if (const Oid local_oid = call_cpp([&] { return find_local_member(member_oids); })) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("cannot read the changes of \"%s\"", get_rel_name(table_oid)),
            errdetail("\"%s\" is not a distributed table, so snapshots do not retain its rows.",
                      get_rel_name(local_oid)));
  }
  return member_oids;
}

// The planner expands the call in this query, so it does not recurse.
void store_changes(Oid row_type_oid, NullableDatum from_snapshot, NullableDatum to_snapshot,
                   const ReturnSetInfo& result) {
  ParamListInfo parameters = makeParamList(3);
  ParamExternData* values = parameters->params;
  values[0] = {0, true, PARAM_FLAG_CONST, row_type_oid};
  values[1] = {from_snapshot.value, from_snapshot.isnull, PARAM_FLAG_CONST, TEXTOID};
  values[2] = {to_snapshot.value, to_snapshot.isnull, PARAM_FLAG_CONST, TEXTOID};
  const SPIExecuteOptions options{
      .params = parameters, .read_only = true, .dest = CreateDestReceiver(DestTuplestore)};
  SetTuplestoreDestReceiverParams(options.dest, result.setResult,
                                  result.econtext->ecxt_per_query_memory, false, nullptr, nullptr);
  SPI_connect();
  const int status = SPI_execute_extended("SELECT * FROM mpp.get_changes($1, $2, $3)", &options);
  if (status < 0) elog(ERROR, "SPI_execute_extended failed: %s", SPI_result_code_string(status));
  SPI_finish();
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_changes);
Datum mpp_get_changes(PG_FUNCTION_ARGS) {
  using namespace mpp;
  const Oid row_type_oid = get_fn_expr_argtype(fcinfo->flinfo, 0);
  const NullableDatum* arguments = fcinfo->args;
  const List* member_oids = list_distributed_members(row_type_oid);
  InitMaterializedSRF(fcinfo, 0);
  if (call_cpp([&] { return has_leaf_member(member_oids); })) {
    store_changes(row_type_oid, arguments[1], arguments[2],
                  *castNode(ReturnSetInfo, fcinfo->resultinfo));
    return 0;
  }
  // The table has no changes unless it has had partitions, in which case the constructor throws.
  call_cpp([&] {
    const TableHistory history(
        make_change_request(linitial_oid(member_oids), arguments[1], arguments[2]), member_oids,
        GetActiveSnapshot());
  });
  return 0;
}
}
