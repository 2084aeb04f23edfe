#include "coordinator/load/copy_output.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>

#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/load/export_publication.h"
#include "coordinator/load/line_plan.h"
#include "coordinator/load/source_nodes.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "execution/load/file_encoder.h"

extern "C" {
#include "commands/progress.h"
#include "executor/executor.h"
#include "libpq/libpq.h"
#include "libpq/protocol.h"
#include "pgstat.h"
#include "utils/builtins.h"
}

namespace mpp {
namespace {

Oid copied_table_oid = InvalidOid;
// Receives the header of the innermost COPY with ON_NODES, until its query runs. It is global
// because PostgreSQL's callback has no argument.
std::string* current_header;
// Of the session's last successful export, or empty.
std::string last_export_id;

// The ids sort by their time in UTC.
std::string generate_export_id() {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return fmt::format("{:%Y%m%dT%H%M%S}Z-{:016x}", now, generate_random_id());
}

CopyToReceiver& get_receiver(const QueryDesc& query) {
  return *reinterpret_cast<CopyToReceiver*>(query.dest);
}

void report_copied_table(Oid table_oid) {
  if (MyBEEntry != nullptr) MyBEEntry->st_progress_command_target = table_oid;
}

// Passes the lines to the client, the file or the program that PostgreSQL has opened.
class LineReceiver final : public BatchReceiver {
 public:
  LineReceiver(const QueryDesc& query, Oid table_oid) : query_(query), table_oid_(table_oid) {}

  bool adapt_plan(QueryPlan& plan) override {
    report_copied_table(table_oid_);
    const CopyToStateData& state = *get_receiver(query_).state;
    if (state.callback != nullptr || find_unsupported_output_property(state) != nullptr ||
        !add_line_formatting(plan, state)) {
      return false;
    }
    call_postgres([] { ereport(DEBUG1, errmsg("the data nodes format the rows of COPY")); });
    return true;
  }

  void receive_batch(const Batch& batch) override {
    const Vector column = flatten_vector(batch.columns[0]);
    const std::span lines(column.get_values<std::string_view>(), batch.row_count);
    ExportReport counts{.row_count = batch.row_count};
    for (const std::string_view line : lines) counts.byte_count += line.size();
    call_postgres([&] { write_lines(lines); });
    count_copied_rows(query_, counts);
  }

 private:
  // C-style code. Clients expect one message for each row.
  void write_lines(std::span<const std::string_view> lines) const {
    FILE* file = get_receiver(query_).state->file;
    for (const std::string_view line : lines) {
      if (file == nullptr) {
        pq_putmessage(PqMsg_CopyData, line.data(), line.size());
      } else if (fwrite_unlocked(line.data(), line.size(), 1, file) != 1) {
        report_write_error();
      }
    }
  }

  // PostgreSQL tests ferror() after each row, and then reports errno or the program's exit status.
  [[noreturn]] void report_write_error() const {
    const int error_number = errno;
    TupleTableSlot* slot = MakeSingleTupleTableSlot(query_.tupDesc, &TTSOpsVirtual);
    errno = error_number;
    query_.dest->receiveSlot(ExecStoreAllNullTuple(slot), query_.dest);
    elog(ERROR, "could not write the output of COPY: %m");
  }

  const QueryDesc& query_;
  const Oid table_oid_;
};

[[noreturn]] void refuse_coordinator_rows() {
  throw Error(sqlstate::kFeatureNotSupported,
              "COPY TO with ON_NODES does not support a query that PostgreSQL's executor runs", "",
              "Store the rows in a distributed table with CREATE TABLE AS, and copy that table.");
}

class ExportDestination final : public RowDestination {
 public:
  // Sets `is_published` once all targets are complete.
  ExportDestination(const CopyToStateData& state, const std::optional<OutputColumns>& columns,
                    const ExportOperator& operation, bool& is_published)
      : state_(state), columns_(columns), operation_(operation), is_published_(is_published) {}

  // A program would get some rows twice.
  [[nodiscard]] bool is_repeatable() const override { return false; }

  bool redirect_plan(QueryPlan& plan) override {
    current_header = nullptr;
    ExportOperator operation = operation_;
    operation.header = encode_header(operation.header, operation.targets[0].encoding);
    add_line_export(plan, state_, columns_, std::move(operation));
    return true;
  }

  std::vector<OperatorStatistics> run_plan(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) override {
    const uint32_t export_id = plan.root.children[0].id;
    const std::unique_ptr<DistributedQuery> query =
        DistributedQuery::start(std::make_shared<const QueryPlan>(std::move(plan)),
                                state_.query->estate->es_snapshot, std::move(sources), is_analyzed);
    count_copied_rows(*state_.query, publish_export(*query, export_id, operation_.targets));
    Batch no_rows;
    query->fetch_batch(no_rows);
    is_published_ = true;
    return query->collect_statistics();
  }

 private:
  const CopyToStateData& state_;
  const std::optional<OutputColumns>& columns_;
  const ExportOperator& operation_;
  bool& is_published_;
};

// Gets the header, and any row that PostgreSQL's executor produces when it repeats the query.
void receive_postgres_line(void* bytes, int byte_count) {
  call_cpp([&] {
    if (current_header == nullptr) refuse_coordinator_rows();
    current_header->assign(static_cast<char*>(bytes), byte_count).push_back('\n');
  });
}

}  // namespace

void count_copied_rows(const QueryDesc& query, const ExportReport& counts) {
  get_receiver(query).row_count += counts.row_count;
  query.estate->es_processed += counts.row_count;
  pgstat_progress_incr_param(PROGRESS_COPY_TUPLES_PROCESSED, static_cast<int64>(counts.row_count));
  pgstat_progress_incr_param(PROGRESS_COPY_BYTES_PROCESSED, static_cast<int64>(counts.byte_count));
}

EngineScan* find_whole_query_scan(const QueryDesc& query) {
  const PlanState* node = query.planstate;
  const bool is_whole_query = IsA(node, CustomScanState) &&
                              as<CustomScan>(node->plan)->methods == &kQueryScanMethods &&
                              node->qual == nullptr && node->ps_ProjInfo == nullptr &&
                              query.estate->es_junkFilter == nullptr;
  // The setting does not affect the plan of a whole table's copy.
  return is_whole_query && is_query_pushdown_enabled() ? find_engine_scan(query.planstate)
                                                       : nullptr;
}

CopyToState begin_query_copy(const ExportRequest& request, copy_data_dest_cb callback) {
  const CopyStmt& statement = request.statement;
  const Oid table_oid = copied_table_oid;
  CopyToState state = call_postgres([&] {
    RawStmt* query = makeNode(RawStmt);
    // The analysis modifies the tree, which OutputColumns may analyze too.
    query->stmt = static_cast<Node*>(copyObjectImpl(statement.query));
    query->stmt_location = request.statement_location;
    return BeginCopyTo(request.parse_state, nullptr, query, InvalidOid,
                       callback != nullptr ? nullptr : statement.filename,
                       callback == nullptr && statement.is_program, callback, statement.attlist,
                       statement.options);
  });
  report_copied_table(table_oid);
  return state;
}

void redirect_copied_rows(QueryDesc* query) {
  if (query->dest->mydest != DestCopyOut) return;
  const Oid table_oid = std::exchange(copied_table_oid, InvalidOid);
  if (EngineScan* scan = find_whole_query_scan(*query)) {
    call_cpp([&] { scan->set_receiver(std::make_unique<LineReceiver>(*query, table_oid)); });
  }
}

void set_copied_table(Oid table_oid) { copied_table_oid = table_oid; }

uint64_t export_on_nodes(const ExportRequest& request, FileEncoding encoding) {
  const CopyStmt& statement = request.statement;
  const std::optional<StoreAccess>& access = request.store_access;
  std::string export_id = generate_export_id();
  std::vector<CopySource> targets =
      assign_export_targets(statement.filename, statement.is_program, export_id);
  set_store_access(targets, access);
  // Two exports must not both find that their outputs do not exist yet.
  const bool needs_new_names = statement.is_program || access;
  if (needs_new_names) lock_source_files(targets, ExclusiveLock);
  CopyToState state = begin_query_copy(request, receive_postgres_line);
  const std::optional<OutputColumns> columns = describe_output_columns(*state, request, encoding);
  for (CopySource& target : targets) target.encoding = encoding;
  if (const char* property = find_unsupported_output_property(*state))
    throw_error(sqlstate::kFeatureNotSupported, "COPY TO with ON_NODES does not support {}",
                property);
  EngineScan* scan = find_whole_query_scan(*state->query);
  if (scan == nullptr) refuse_coordinator_rows();
  ExportOperator operation{.targets = targets};
  bool is_published = false;
  scan->set_destination(
      std::make_unique<ExportDestination>(*state, columns, operation, is_published));
  current_header = &operation.header;
  const absl::Cleanup reset_header = [] { current_header = nullptr; };
  const uint64_t row_count = call_postgres([&] { return DoCopyTo(state); });
  if (!is_published) refuse_coordinator_rows();
  call_postgres([&] { EndCopyTo(state); });
  if (needs_new_names) unlock_source_files(targets, ExclusiveLock);
  last_export_id = std::move(export_id);
  return row_count;
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_last_export_id);
Datum mpp_get_last_export_id(PG_FUNCTION_ARGS) {
  if (mpp::last_export_id.empty()) PG_RETURN_NULL();
  PG_RETURN_TEXT_P(cstring_to_text(mpp::last_export_id.c_str()));
}
}
