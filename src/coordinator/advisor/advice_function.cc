// The function mpp.advise_views().

#include "coordinator/advisor/view_selection.h"
#include "coordinator/cluster/session/view_rows.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "utils/array.h"
}

namespace mpp {
namespace {

Field make_statement_id_array(std::span<const StatementGroup> workload, const ViewAdvice& advice) {
  std::vector<Datum> ids;
  for (const size_t index : advice.group_indexes)
    ids.insert(ids.end(), workload[index].statement_ids.begin(),
               workload[index].statement_ids.end());
  std::ranges::sort(ids);
  return call_postgres([&] {
    return PointerGetDatum(
        construct_array_builtin(ids.data(), static_cast<int>(ids.size()), INT8OID));
  });
}

void write_advice(std::optional<int64_t> max_bytes, RowWriter write_row) {
  if (max_bytes && *max_bytes < 0)
    throw_error(sqlstate::kInvalidParameterValue, "max_bytes is negative: {}", *max_bytes);
  std::vector<StatementGroup> workload;
  std::vector<ViewAdvice> all_advice;
  {
    const RestrictedRoleScope scope(GetUserId(), UserCode::kRefused);
    workload = collect_workload();
    all_advice = select_views(workload, max_bytes);
  }
  std::set<std::string> names;
  for (const ViewAdvice& advice : all_advice) {
    const std::string& name = *names.insert(advice.view.choose_name(names)).first;
    write_row({make_text(name), Float8GetDatum(advice.saved_milliseconds),
               Int64GetDatum(std::llround(advice.size.row_count)),
               Int64GetDatum(std::llround(advice.size.byte_count)),
               make_statement_id_array(workload, advice), make_text(advice.view.format_ddl(name))});
  }
}

}  // namespace
}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_advise_views);
Datum mpp_advise_views(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, [&](mpp::RowWriter write_row) {
    mpp::write_advice(PG_ARGISNULL(0) ? std::nullopt : std::optional(PG_GETARG_INT64(0)),
                      write_row);
  });
}
}
