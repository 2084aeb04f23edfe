#include "coordinator/modify/bulk_modification.h"

#include <algorithm>
#include <map>

#include "common/batch_codec.h"
#include "common/fault_point.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/row_constraints.h"
#include "coordinator/load/write_execution.h"
#include "coordinator/modify/change_plan.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/table_writer.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

// Bounds the session's memory for their locators.
constexpr size_t kMaxDeferredRowCount = 1 << 20;
// Each request returns its rows to the session.
constexpr size_t kLockRequestRowCount = 8192;
constexpr std::string_view kForeignKeyViolation = "23503";
constexpr char kKeyConflictReason[] = "a conflict in a unique key";

// Ends the attempt.
struct RollbackRequest {
  const char* reason;
};

class NodeAttempt {
 public:
  NodeAttempt(const AttemptInput& input, AttemptResult& result)
      : input_(input), layout_(input.layout), result_(result) {}

  void run(QueryPlan plan, std::vector<ExternalSource> sources, bool is_analyzed) {
    {
      WriteExecution execution(std::move(plan), input_.executor->es_output_cid,
                               input_.executor->es_snapshot, std::move(sources), is_analyzed,
                               DuplicateKeyAction::kRecord);
      while (!execution.is_finished()) {
        if (!execution.make_progress(
                [this](const WriteReport& report) { handle_report(report); })) {
          wait_for_messages();
        }
      }
      if (is_analyzed) result_.statistics = execution.collect_statistics();
      count_rows(execution);
      hit_fault_point("modification_after_plan");
      wait_or_roll_back([&] {
        // Whether a duplicate is an error can depend on the order of the rows, or on a deferred
        // row.
        if (!execution.flush_buffered_rows()) throw RollbackRequest{kKeyConflictReason};
        execution.check_foreign_keys();
      });
    }
    if (!deferred_rows_.empty()) wait_or_roll_back([this] { lock_deferred_rows(); });
  }

 private:
  // The nodes have locked rows in no order, so a wait could close a cycle that PostgreSQL's own
  // order avoids. The rollback breaks it, and the PostgreSQL executor then locks in order.
  static void wait_or_roll_back(absl::FunctionRef<void()> wait) {
    try {
      const DeadlockVictimScope scope;
      wait();
    } catch (const PostgresError& error) {
      // Unlike the nodes, PostgreSQL does not check a foreign key whose value an update keeps.
      if (error.get_info().sqlstate == kForeignKeyViolation)
        throw RollbackRequest{"a row without a referenced row"};
      if (error.get_info().sqlstate != kDeadlockDetected) throw;
      throw RollbackRequest{"a transaction that holds some of the rows waits for others"};
    }
  }

  void handle_report(const WriteReport& report) {
    if (!report.unwritten_rows.empty()) {
      if (report.has_violation) {
        // An upsert has an error of its own for a row that would leave its partition.
        if (!layout_.is_upsert || !is_partitioned_table(input_.target)) {
          check_constraints(OpenRelation(report.relation_oid, NoLock).get(),
                            decode_batch(report.unwritten_rows));
        }
        throw RollbackRequest{"a row that the data nodes cannot write to its partition"};
      }
      throw RollbackRequest{kKeyConflictReason};
    }
    if (!report.deferred_rows.empty()) add_deferred_rows(decode_batch(report.deferred_rows));
    if (!report.changed_rows.empty() && input_.returned_rows != nullptr) {
      input_.returned_rows->append_rows(decode_batch(report.changed_rows).columns);
    }
  }

  void add_deferred_rows(const Batch& rows) {
    // An old snapshot may see two rows with one key, if the transaction has inserted the second.
    if (layout_.is_upsert ? IsolationUsesXactSnapshot() : !layout_.is_repeatable) {
      throw RollbackRequest{"a concurrent change of a row, which cannot be processed separately"};
    }
    if ((result_.deferred_row_count += rows.row_count) > kMaxDeferredRowCount) {
      throw RollbackRequest{"concurrent changes of too many rows"};
    }
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const int64_t locator = read_integer(rows.columns[kDeferredLocator], row);
      const auto action = static_cast<RowAction>(read_integer(rows.columns[kDeferredAction], row));
      const auto relation_oid =
          static_cast<Oid>(read_integer(rows.columns[kDeferredRelation], row));
      deferred_rows_[{relation_oid, get_locator_shard(locator), action}].push_back(locator);
    }
    if (layout_.is_upsert) {
      input_.proposed_rows->append_rows(std::span(rows.columns).subspan(kDeferredColumnCount));
    }
  }

  static int64_t read_integer(const Vector& column, uint32_t row) {
    return std::get<int64_t>(column.get_value(row));
  }

  void count_rows(const WriteExecution& execution) {
    if (execution.get_row_count(RowAction::kRepeat) > 0) {
      // The second proposal for a key is an error only if the first one updates the row.
      if (layout_.is_upsert) throw RollbackRequest{kKeyConflictReason};
      if (input_.command == CMD_MERGE) {
        throw Error(sqlstate::kCardinalityViolation,
                    "MERGE command cannot affect row a second time", "",
                    "Ensure that not more than one source row matches any one target row.");
      }
    }
    const uint64_t removed_count =
        execution.get_row_count(RowAction::kUpdate) + execution.get_row_count(RowAction::kDelete);
    result_.row_count = execution.get_row_count(RowAction::kInsert) + removed_count;
    note_row_lock_request(RowLockMode::kNoKeyExclusive, removed_count);
  }

  void lock_deferred_rows() {
    for (auto& [group, locators] : deferred_rows_) {
      const auto [relation_oid, shard_id, action] = group;
      const OpenRelation relation(relation_oid, RowExclusiveLock);
      std::ranges::sort(locators);
      std::ranges::copy(locators, std::back_inserter(result_.deferred_locators[relation_oid]));
      // That action is the plan's own, for a row on which PostgreSQL will raise an error.
      if (action == RowAction::kDefer) continue;
      RowRequest request{.command_id = input_.executor->es_output_cid,
                         .is_newest_version_requested = !IsolationUsesXactSnapshot()};
      if (action != RowAction::kCheck) {
        request.mode =
            action == RowAction::kDelete ? RowLockMode::kExclusive : RowLockMode::kNoKeyExclusive;
      }
      for (std::span<const int64_t> rest = locators; !rest.empty();) {
        const auto part = rest.first(std::min(rest.size(), kLockRequestRowCount));
        lock_rows_in_order(relation.get(), {part.begin(), part.end()}, request);
        rest = rest.subspan(part.size());
      }
    }
    for (auto& [relation_oid, locators] : result_.deferred_locators) std::ranges::sort(locators);
  }

  const AttemptInput& input_;
  const ChangeLayout& layout_;
  AttemptResult& result_;
  std::map<std::tuple<Oid, ShardId, RowAction>, std::vector<int64_t>> deferred_rows_;
};

}  // namespace

AttemptResult attempt_on_nodes(const AttemptInput& input, QueryPlan plan,
                               std::vector<ExternalSource> external_sources, bool is_analyzed) {
  // The waits of an enclosing statement's writes do not belong to the attempt.
  get_write_buffers().flush_all();
  // A cached lock would let PostgreSQL change a version that the nodes have removed.
  get_transaction_writes().row_caches.clear();
  AttemptResult result;
  try {
    run_in_subtransaction([&] {
      NodeAttempt(input, result).run(std::move(plan), std::move(external_sources), is_analyzed);
    });
  } catch (const RollbackRequest& request) {
    return {.rollback_reason = request.reason, .statistics = std::move(result.statistics)};
  }
  return result;
}

}  // namespace mpp
