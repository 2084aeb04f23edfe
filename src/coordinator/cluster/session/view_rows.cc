#include "coordinator/cluster/session/view_rows.h"

#include <absl/strings/str_join.h>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/gxid.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "funcapi.h"
#include "utils/builtins.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

void warn_on_node_error(absl::FunctionRef<void()> function) {
  try {
    function();
  } catch (const PostgresError&) {
    throw;
  } catch (const Error& error) {
    call_postgres([&] {
      ereport(WARNING, errcode(ERRCODE_CONNECTION_FAILURE),
              errmsg("the result is incomplete: %s", error.what()));
    });
  }
}

}  // namespace

Field make_text(const std::string& text) {
  if (text.empty()) return std::nullopt;
  return call_postgres([&] { return CStringGetTextDatum(text.c_str()); });
}

Field make_timestamp(int64_t timestamp) {
  return timestamp == 0 ? Field() : TimestampTzGetDatum(timestamp);
}

Field make_node_name(NodeIndex node_index) { return make_text(get_data_nodes()[node_index].name); }

Field make_snapshot_text(const DistributedSnapshot& snapshot) {
  return make_text(fmt::format("{}:{}:{}", snapshot.get_xmin(), snapshot.xmax,
                               absl::StrJoin(snapshot.running_gxids, ",")));
}

Datum return_rows(FunctionCallInfo call, absl::FunctionRef<void(RowWriter)> write_rows,
                  NodeRole role) {
  InitMaterializedSRF(call, 0);
  if (get_node_role() != role) return 0;
  const auto* result = reinterpret_cast<ReturnSetInfo*>(call->resultinfo);
  call_cpp([&] {
    write_rows([&](std::initializer_list<Field> fields) {
      constexpr size_t kMaxFieldCount = 16;
      Datum values[kMaxFieldCount];
      bool nulls[kMaxFieldCount];
      size_t index = 0;
      for (const Field& field : fields) {
        values[index] = field.value_or(0);
        nulls[index++] = !field;
      }
      call_postgres(
          [&] { tuplestore_putvalues(result->setResult, result->setDesc, values, nulls); });
    });
  });
  return 0;
}

std::vector<std::pair<NodeIndex, ControlBody>> request_from_available_nodes(
    const ControlBody& request) {
  std::vector<std::pair<NodeIndex, PendingReply>> pending_replies;
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    warn_on_node_error([&] { pending_replies.emplace_back(index, PendingReply(index, request)); });
  }
  std::vector<std::pair<NodeIndex, ControlBody>> replies;
  for (auto& [index, reply] : pending_replies) {
    warn_on_node_error([&] { replies.emplace_back(index, reply.await_body()); });
  }
  return replies;
}

uint64_t measure_retained_bytes(const DistributedSnapshot& snapshot) {
  const GetRetainedBytes request{.snapshot = snapshot};
  uint64_t byte_count = 0;
  for (const auto& [index, reply] : request_from_available_nodes(request)) {
    byte_count += std::get<GetRetainedBytesReply>(reply).byte_count;
  }
  return byte_count;
}

}  // namespace mpp
