#include "coordinator/load/export_publication.h"

#include <absl/cleanup/cleanup.h>

#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/load/source_nodes.h"
#include "coordinator/load/write_execution.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// An interrupt between kCommit and kPublish leaves files missing. The delay is bounded, because a
// node's file system can hang.
constexpr std::chrono::seconds kMaxInterruptDelay{5};

class ExportPublication {
 public:
  ExportPublication(DistributedQuery& query, uint32_t export_id,
                    std::span<const CopySource> targets)
      : query_(query),
        targets_(targets),
        nodes_(get_node_addresses(list_source_nodes(targets))),
        reports_(
            get_session_streams().open_receiver({query.get_query_id(), export_id}, nodes_, [] {})),
        commit_stream_(get_session_streams().open_sender(
            {query.get_query_id(), get_commit_stream_id(export_id)}, nodes_, [] {})) {}

  ExportReport publish_targets() {
    // No program starts before all nodes have reported kCheck.
    receive_reports();
    run_step(ExportStep::kOpen);
    ExportReport totals = receive_reports();
    if (totals.has_regular_file) {
      lock_source_files(targets_, ExclusiveLock);
      run_replacement([this] { replace_files(); });
      unlock_source_files(targets_, ExclusiveLock);
    } else if (targets_[0].store_access) {
      run_replacement([this] {
        interrupt_deadline_ = Clock::now() + kMaxInterruptDelay;
        run_step(ExportStep::kPublish);
        run_step(ExportStep::kClose);
      });
    } else {
      run_step(ExportStep::kPublish);
      run_step(ExportStep::kClose);
    }
    return totals;
  }

 private:
  void replace_files() {
    check_for_interrupts();
    interrupt_deadline_ = Clock::now() + kMaxInterruptDelay;
    if (const std::optional<ErrorInfo> error = run_step(ExportStep::kWithdraw).error) {
      run_step(ExportStep::kClose);
      throw Error(*error);
    }
    run_step(ExportStep::kCommit);
    run_step(ExportStep::kPublish);
    run_step(ExportStep::kClose);
  }

  ExportReport run_step(ExportStep step) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      std::string payload = serialize(step);
      while (commit_stream_->send(index, payload, 1, step == ExportStep::kClose) ==
             SendResult::kBlocked) {
        wait_for_progress();
      }
    }
    return receive_reports();
  }

  // Combines one report of each node.
  ExportReport receive_reports() {
    ExportReport totals;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      std::string payload;
      while (reports_->receive_from(index, payload) == ReceiveResult::kBlocked) wait_for_progress();
      const auto report = deserialize<ExportReport>(payload);
      totals.row_count += report.row_count;
      totals.byte_count += report.byte_count;
      totals.has_regular_file |= report.has_regular_file;
      if (!totals.error) totals.error = report.error;
    }
    return totals;
  }

  void wait_for_progress() {
    const bool delays_interrupts = Clock::now() < interrupt_deadline_;
    if (delays_interrupts) HOLD_INTERRUPTS();
    const absl::Cleanup resume_interrupts = [&] {
      if (delays_interrupts) RESUME_INTERRUPTS();
    };
    check_for_interrupts();
    // Fetching can receive messages, so the caller looks at its stream before each wait.
    if (std::exchange(is_query_blocked_, false)) return wait_for_messages();
    Batch no_rows;
    is_query_blocked_ = query_.try_fetch_batch(no_rows) != FetchResult::kYielded;
  }

  DistributedQuery& query_;
  const std::span<const CopySource> targets_;
  const std::vector<Address> nodes_;
  const std::unique_ptr<StreamReceiver> reports_;
  const std::unique_ptr<StreamSender> commit_stream_;
  Clock::time_point interrupt_deadline_;
  bool is_query_blocked_ = false;
};

}  // namespace

ExportReport publish_export(DistributedQuery& query, uint32_t export_id,
                            std::span<const CopySource> targets) {
  return ExportPublication(query, export_id, targets).publish_targets();
}

}  // namespace mpp
