// The functions behind the cluster's views. Each returns rows only on servers of one role.

#include <absl/strings/str_join.h>

#include <optional>

#include "coordinator/cluster/admission.h"
#include "coordinator/cluster/gxid.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/shared_state.h"
#include "coordinator/cluster/snapshot_registry.h"
#include "datanode/datanode.h"
#include "host/error_boundary.h"
#include "host/settings.h"

extern "C" {
#include "funcapi.h"
#include "storage/proc.h"
#include "utils/builtins.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

using Field = std::optional<Datum>;
using RowWriter = absl::FunctionRef<void(std::initializer_list<Field>)>;

Field make_text(const std::string& text) {
  if (text.empty()) return std::nullopt;
  return call_host([&] { return CStringGetTextDatum(text.c_str()); });
}

Field make_timestamp(TimestampTz timestamp) {
  return timestamp == 0 ? Field() : TimestampTzGetDatum(timestamp);
}

Datum return_rows(FunctionCallInfo call, void (*write_rows)(RowWriter),
                  NodeRole role = NodeRole::kCoordinator) {
  InitMaterializedSRF(call, 0);
  if (get_node_role() != role) return 0;
  const auto* result = reinterpret_cast<ReturnSetInfo*>(call->resultinfo);
  call_cpp([&] {
    write_rows([&](std::initializer_list<Field> fields) {
      Datum values[16];
      bool nulls[16];
      size_t index = 0;
      for (const Field& field : fields) {
        values[index] = field.value_or(0);
        nulls[index++] = !field;
      }
      call_host([&] { tuplestore_putvalues(result->setResult, result->setDesc, values, nulls); });
    });
  });
  return 0;
}

void write_nodes(RowWriter write_row) {
  constexpr const char* kStateNames[] = {"connecting", "up", "down", "refused"};
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    const NodeStatus& status = get_node_status(index);
    const PairRecord pair = status.pair_record;
    const Endpoint& endpoint = get_pair_server(index, pair.term);
    const Endpoint& mirror = get_pair_server(index, pair.term + 1);
    const auto if_mirrored = [](Field field) {
      const bool are_records_loaded = get_shared_state().dispatcher_start_count > 0;
      return are_records_loaded && !get_mirrors().empty() ? field : Field();
    };
    write_row({Int32GetDatum(index), make_text(get_data_nodes()[index].name),
               make_text(endpoint.host), Int32GetDatum(endpoint.port),
               make_text(kStateNames[static_cast<int>(status.get_state())]),
               make_text(status.get_last_error()), make_text(endpoint.name),
               if_mirrored(make_text(mirror.name)), if_mirrored(make_text(mirror.host)),
               if_mirrored(make_text(pair.is_synchronized ? "synchronized" : "stale")),
               if_mirrored(Int32GetDatum(pair.term))});
  }
}

void write_node_transactions(RowWriter write_row, NodeIndex node_index,
                             const std::vector<UndecidedTransaction>& transactions) {
  for (const auto& [gxid, prepared_at] : transactions) {
    if (prepared_at == 0) continue;
    write_row({UInt64GetDatum(gxid), make_timestamp(prepared_at),
               make_text(get_data_nodes()[node_index].name)});
  }
}

void write_local_prepared_transactions(RowWriter write_row) {
  write_node_transactions(write_row, load_mesh_options().node_index,
                          get_local_undecided_transactions());
}

// The view is most useful while a node is down, so such a node causes only a warning.
void write_prepared_transactions(RowWriter write_row) {
  const auto warn_on_node_error = [](auto function) {
    try {
      function();
    } catch (const HostError&) {
      throw;
    } catch (const Error& error) {
      call_host([&] {
        ereport(WARNING, errcode(ERRCODE_CONNECTION_FAILURE),
                errmsg("the list of prepared transactions is incomplete: %s", error.what()));
      });
    }
  };
  std::vector<std::pair<NodeIndex, PendingReply>> replies;
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    warn_on_node_error(
        [&] { replies.emplace_back(index, PendingReply(index, ListUndecidedTransactions{})); });
  }
  for (auto& [index, reply] : replies) {
    warn_on_node_error([&] {
      write_node_transactions(write_row, index,
                              reply.await<SynchronizeNodeReply>().undecided_transactions);
    });
  }
}

void write_admission_entries(RowWriter write_row) {
  for (const AdmissionEntry& entry : list_admission_entries()) {
    write_row({Int32GetDatum(entry.pid), make_text(entry.state), Int32GetDatum(entry.priority),
               Float8GetDatum(entry.request.cost), UInt64GetDatum(entry.request.memory_bytes),
               make_timestamp(entry.queued_at), make_timestamp(entry.admitted_at)});
  }
}

void write_live_snapshots(RowWriter write_row) {
  for (int process_number = 0; process_number < MaxBackends; ++process_number) {
    const std::optional<SessionSnapshots> session = read_session_snapshots(process_number);
    if (!session) continue;
    for (const auto& ids : session->snapshots) {
      const DistributedSnapshot snapshot = widen_snapshot_ids(ids);
      write_row({Int32GetDatum(GetPGProcByNumber(process_number)->pid),
                 make_text(fmt::format("{}:{}:{}", get_oldest_running_gxid(snapshot), snapshot.xmax,
                                       absl::StrJoin(snapshot.running_gxids, ",")))});
    }
  }
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_nodes);
Datum mpp_get_nodes(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_nodes); }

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

PG_FUNCTION_INFO_V1(mpp_get_live_snapshots);
Datum mpp_get_live_snapshots(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_live_snapshots);
}
}
