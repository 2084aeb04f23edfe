#include "coordinator/load/result_rows.h"

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/load/copy_output.h"
#include "coordinator/load/line_plan.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/query_settings.h"
#include "execution/expression/kernel_names.h"

extern "C" {
#include "libpq/libpq.h"
#include "libpq/protocol.h"
#include "mb/pg_wchar.h"
#include "tcop/pquery.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

int min_formatted_row_count = 20'000;

class ResultReceiver final : public BatchReceiver {
 public:
  explicit ResultReceiver(const QueryDesc& query) : query_(query) {}

  [[nodiscard]] bool accepts_speculation() const override { return false; }

  bool adapt_plan(QueryPlan& plan) override {
    if (plan.root.estimated_row_count < min_formatted_row_count ||
        get_cluster_version() < kStoredValueKernelVersion)
      return false;
    const CallBuilder calls(capture_session_settings());
    Expression message = make_function(std::string(kDataRowFunction), kTextType, {});
    for (int index = 0; index < query_.tupDesc->natts; ++index) {
      const Type type = get_engine_type(TupleDescAttr(query_.tupDesc, index)->atttypid, -1);
      message.arguments.push_back(
          make_output_call(make_column(plan.root.output_columns.at(index), type), calls));
    }
    if (!add_row_formatting(plan, std::move(message))) return false;
    call_postgres([] { ereport(DEBUG1, errmsg("the data nodes format the rows of the result")); });
    return true;
  }

  void receive_batch(const Batch& batch) override {
    const Vector column = flatten_vector(batch.columns[0]);
    call_postgres([&] {
      for (const std::string_view message :
           std::span(column.get_values<std::string_view>(), batch.row_count))
        pq_putmessage(PqMsg_DataRow, message.data(), message.size());
      CHECK_FOR_INTERRUPTS();
    });
    query_.estate->es_processed += batch.row_count;
  }

 private:
  const QueryDesc& query_;
};

}  // namespace

void define_result_settings() {
  DefineCustomIntVariable("mpp.node_formatting_rows",
                          "Minimum estimated size of a result whose rows the data nodes format.",
                          "-1 leaves that to the coordinator.", &min_formatted_row_count,
                          min_formatted_row_count, -1, INT_MAX, PGC_USERSET, 0, nullptr, nullptr,
                          nullptr);
}

void redirect_result_rows(ExecutorRunCall call) {
  const QueryDesc& query = *call.query;
  if ((query.dest->mydest != DestRemote && query.dest->mydest != DestRemoteExecute) ||
      min_formatted_row_count < 0 || call.row_limit != 0 ||
      call.direction != ForwardScanDirection || query.already_executed ||
      query.tupDesc->natts == 0 || ActivePortal == nullptr || ActivePortal->queryDesc != &query ||
      pg_get_client_encoding() != GetDatabaseEncoding())
    return;
  for (int index = 0; ActivePortal->formats != nullptr && index < query.tupDesc->natts; ++index) {
    if (ActivePortal->formats[index] != 0) return;
  }
  if (EngineScan* scan = find_whole_query_scan(query))
    call_cpp([&] { scan->set_receiver(std::make_unique<ResultReceiver>(query)); });
}

}  // namespace mpp
