// The functions behind the cluster's views. Each returns rows only on servers of one role.

#include <optional>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "datanode/datanode.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "storage/proc.h"
#include "utils/array.h"
}

namespace mpp {
namespace {

void write_node_transactions(RowWriter write_row, NodeIndex node_index,
                             const std::vector<UndecidedTransaction>& transactions) {
  for (const auto& [gxid, prepared_at] : transactions) {
    if (prepared_at == 0) continue;
    write_row({UInt64GetDatum(gxid), make_timestamp(prepared_at), make_node_name(node_index)});
  }
}

void write_local_prepared_transactions(RowWriter write_row) {
  write_node_transactions(write_row, load_mesh_options().node_index,
                          get_local_undecided_transactions());
}

void write_prepared_transactions(RowWriter write_row) {
  for (const auto& [index, reply] : request_from_available_nodes(ListUndecidedTransactions{})) {
    write_node_transactions(write_row, index,
                            std::get<SynchronizeNodeReply>(reply).undecided_transactions);
  }
}

void write_admission_entries(RowWriter write_row) {
  for (const AdmissionEntry& entry : list_admission_entries()) {
    write_row({Int32GetDatum(entry.pid), make_text(entry.state), Int32GetDatum(entry.priority),
               Float8GetDatum(entry.request.cost), UInt64GetDatum(entry.request.memory_bytes),
               make_timestamp(entry.queued_at), make_timestamp(entry.admitted_at)});
  }
}

void write_query_progress(RowWriter write_row) {
  for (const auto& [index, reply] : request_from_available_nodes(GetQueryProgress{})) {
    for (const QueryProgress& query : std::get<GetQueryProgressReply>(reply).queries) {
      write_row({Int32GetDatum(query.pid), make_node_name(index),
                 UInt64GetDatum(query.memory_bytes), UInt64GetDatum(query.spilled_bytes),
                 UInt64GetDatum(query.finished_row_group_count),
                 UInt64GetDatum(query.row_group_count)});
    }
  }
}

// The arguments are the `xmax` and the running transactions of a pg_snapshot.
uint64_t measure_snapshot_argument(FunctionCallInfo call) {
  GetRetainedBytes request{.snapshot = {.xmax = DatumGetUInt64(call->args[0].value)}};
  Datum* values = nullptr;
  int value_count = 0;
  call_postgres([&] {
    deconstruct_array(DatumGetArrayTypeP(call->args[1].value), XID8OID, sizeof(Gxid), true,
                      TYPALIGN_DOUBLE, &values, nullptr, &value_count);
  });
  request.snapshot.running_gxids.assign(values, values + value_count);
  std::ranges::sort(request.snapshot.running_gxids);
  return measure_retained_bytes(request.snapshot);
}

void write_live_snapshots(RowWriter write_row) {
  for (int process_number = 0; process_number < MaxBackends; ++process_number) {
    const std::optional<SessionSnapshots> session = read_session_snapshots(process_number);
    if (!session) continue;
    for (const auto& ids : session->snapshots) {
      write_row({Int32GetDatum(GetPGProcByNumber(process_number)->pid),
                 make_snapshot_text(widen_snapshot_ids(ids))});
    }
  }
}

void write_witnesses(RowWriter write_row) {
  if (get_control_state().published_map.get_version() == 0) return;
  const Witnesses witnesses = get_witnesses();
  for (const NodeIndex index : witnesses.nodes) {
    if (index < get_node_count())
      write_row({make_node_name(index), BoolGetDatum(witnesses.are_active)});
  }
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_prepared_transactions);
Datum mpp_get_prepared_transactions(PG_FUNCTION_ARGS) {
  if (mpp::get_node_role() == mpp::NodeRole::kData) {
    return mpp::return_rows(fcinfo, mpp::write_local_prepared_transactions, mpp::NodeRole::kData);
  }
  return mpp::return_rows(fcinfo, mpp::write_prepared_transactions);
}

PG_FUNCTION_INFO_V1(mpp_get_admission_entries);
Datum mpp_get_admission_entries(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_admission_entries);
}

PG_FUNCTION_INFO_V1(mpp_get_query_progress);
Datum mpp_get_query_progress(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_query_progress);
}

PG_FUNCTION_INFO_V1(mpp_get_retained_bytes);
Datum mpp_get_retained_bytes(PG_FUNCTION_ARGS) {
  if (mpp::get_node_role() != mpp::NodeRole::kCoordinator) PG_RETURN_NULL();
  return UInt64GetDatum(mpp::call_cpp([&] { return mpp::measure_snapshot_argument(fcinfo); }));
}

PG_FUNCTION_INFO_V1(mpp_get_witnesses);
Datum mpp_get_witnesses(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_witnesses); }

PG_FUNCTION_INFO_V1(mpp_get_live_snapshots);
Datum mpp_get_live_snapshots(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_live_snapshots);
}
}
