// The function behind the view mpp.query_history.

#include <algorithm>

#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/query_history.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_type.h"
#include "utils/array.h"
}

namespace mpp {
namespace {

Field make_milliseconds(std::chrono::duration<double, std::milli> time) {
  return Float8GetDatum(time.count());
}

Field make_derived_table_array(const QueryHistoryEntry& entry) {
  std::vector<Datum> oids(entry.derived_table_oids.begin(),
                          std::ranges::find(entry.derived_table_oids, InvalidOid));
  return call_postgres([&] {
    return PointerGetDatum(construct_array(oids.data(), static_cast<int>(oids.size()), REGCLASSOID,
                                           sizeof(Oid), true, TYPALIGN_INT));
  });
}

void write_query_history(RowWriter write_row) {
  for (const RecordedStatement& statement : list_query_history()) {
    const QueryHistoryEntry& entry = statement.entry;
    const bool is_visible = call_postgres([&] { return entry.is_visible(); });
    const bool is_usage_visible = call_postgres([&] { return entry.is_usage_visible(); });
    const auto mask_field = [&](Field field) { return is_visible ? field : Field(); };
    const auto mask_usage = [&](Field field) { return is_usage_visible ? field : Field(); };
    write_row({UInt64GetDatum(entry.id), Int32GetDatum(entry.pid), ObjectIdGetDatum(entry.role_oid),
               mask_field(make_timestamp(entry.start_timestamp)),
               mask_field(make_milliseconds(entry.queue_time)),
               mask_usage(make_milliseconds(std::chrono::nanoseconds(entry.usage.cpu_nanoseconds))),
               mask_usage(UInt64GetDatum(entry.usage.sent_byte_count)),
               mask_usage(UInt64GetDatum(entry.usage.spilled_byte_count)),
               mask_usage(BoolGetDatum(entry.pending_report_count == 0)),
               mask_usage(make_derived_table_array(entry)),
               make_text(is_visible ? statement.text : "<insufficient privilege>")});
  }
}

}  // namespace
}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_get_query_history);
Datum mpp_get_query_history(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_query_history);
}
}
