#include "coordinator/modify/bulk_modification.h"

#include <algorithm>
#include <chrono>

#include "common/batch_codec.h"
#include "common/fault_point.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/row_constraints.h"
#include "coordinator/load/write_execution.h"
#include "coordinator/modify/change_plan.h"
#include "coordinator/modify/changed_keys.h"
#include "coordinator/modify/referencing_rows.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/table_writer.h"
#include "coordinator/write/transaction_writes.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

// Bounds the session's memory for the locators of deferred rows.
constexpr size_t kMaxDeferredRowCount = 1 << 20;
constexpr std::string_view kForeignKeyViolation = "23503";
constexpr std::string_view kDeadlockDetected = "40P01";
constexpr char kKeyConflictReason[] = "a conflict in a unique key";

// Ends the attempt.
struct RollbackRequest {
  const char* reason;
  RelationLocators contended_locators;
};

class NodeAttempt {
 public:
  NodeAttempt(const AttemptInput& input, AttemptResult& result)
      : input_(input),
        layout_(input.layout),
        result_(result),
        changed_keys_(input.target, input.layout),
        referencing_rows_(input.target, input.layout.referenced_columns) {}

  void run(QueryPlan plan, std::vector<ExternalSource> sources, bool is_analyzed) {
    // The attempt holds no other lock yet, so it may wait in PostgreSQL's lock manager.
    lock_rows(input_.contended_locators);
    const auto start_time = std::chrono::steady_clock::now();
    WriteExecution execution(std::move(plan), input_.executor->es_output_cid,
                             input_.executor->es_snapshot, std::move(sources), is_analyzed,
                             DuplicateKeyAction::kRecord);
    while (!execution.is_finished()) {
      if (!execution.make_progress([this](const WriteReport& report) { handle_report(report); })) {
        wait_for_messages();
      }
    }
    // The plan may have removed the versions that were locked before it.
    get_transaction_writes().row_caches.clear();
    // Polling for as long as the plan has run costs no more than running it again.
    const auto timeout = std::chrono::steady_clock::now() - start_time;
    if (is_analyzed) result_.statistics = execution.collect_statistics();
    count_rows(execution);
    hit_fault_point("modification_after_plan");
    // Whether a duplicate is an error can depend on the order of the rows, or on a deferred row.
    bool are_keys_unique = false;
    if (!try_with_polling([&] { are_keys_unique = execution.flush_buffered_rows(); }, timeout) ||
        !are_keys_unique) {
      throw RollbackRequest{kKeyConflictReason};
    }
    changed_keys_.refuse_cycle();
    if (!try_with_polling([&] { lock_rows(contended_locators_); }, timeout)) {
      throw RollbackRequest{"other transactions keep locking its rows",
                            std::move(contended_locators_)};
    }
    if (!try_check_foreign_keys(execution, timeout)) {
      throw RollbackRequest{"a referenced row is missing or locked"};
    }
    if (!referencing_rows_.try_enforce_keys(result_.deferred_row_count == 0))
      throw RollbackRequest{"a deleted row is referenced"};
    for (auto& [relation_oid, locators] : result_.deferred_locators) std::ranges::sort(locators);
  }

 private:
  // PostgreSQL does not check a foreign key whose new value equals the old one, even in another
  // representation. Neither a violation nor a deadlock at a referenced heap table is thus final.
  static bool try_check_foreign_keys(WriteExecution& execution,
                                     std::chrono::steady_clock::duration timeout) {
    try {
      return try_with_polling([&] { execution.check_foreign_keys(); }, timeout);
    } catch (const PostgresError& error) {
      const std::string& code = error.get_info().sqlstate;
      if (code != kForeignKeyViolation && code != kDeadlockDetected) throw;
      return false;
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
    if (report.changed_rows.empty()) return;
    const Batch rows = decode_batch(report.changed_rows);
    const std::span<const Vector> returned_columns =
        referencing_rows_.add_deleted_rows(changed_keys_.add_changed_rows(rows));
    if (input_.returned_rows != nullptr) input_.returned_rows->append_rows(returned_columns);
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
      result_.deferred_locators[relation_oid].push_back(locator);
      // That action is the plan's own, for a row on which PostgreSQL will raise an error.
      if (action != RowAction::kDefer) contended_locators_[relation_oid].push_back(locator);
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
    result_.updated_relation_oids = execution.list_relations(RowAction::kUpdate);
    note_row_lock_request(RowLockMode::kNoKeyExclusive, removed_count);
  }

  void lock_rows(const RelationLocators& relation_locators) const {
    const RowRequest request{.mode = input_.lock_mode,
                             .command_id = input_.executor->es_output_cid,
                             .is_newest_version_requested = !IsolationUsesXactSnapshot()};
    for (const auto& [relation_oid, locators] : relation_locators) {
      lock_rows_in_order({OpenRelation(relation_oid, RowExclusiveLock).get(), request}, locators);
    }
  }

  const AttemptInput& input_;
  const ChangeLayout& layout_;
  AttemptResult& result_;
  RelationLocators contended_locators_;
  ChangedKeys changed_keys_;
  ReferencingRows referencing_rows_;
};

// The nodes count an updated row for its new partition, so it may have left any other one.
void note_partition_moves(const AttemptInput& input, const AttemptResult& result) {
  for (const Oid leaf_oid : list_locked_leaves(input.target)) {
    if (std::ranges::any_of(result.updated_relation_oids,
                            [&](Oid oid) { return oid != leaf_oid; })) {
      note_partition_move(leaf_oid, input.executor->es_output_cid);
    }
  }
}

}  // namespace

AttemptResult attempt_on_nodes(const AttemptInput& input, QueryPlan plan,
                               std::vector<ExternalSource> external_sources, bool is_analyzed) {
  // The waits of an enclosing statement's writes do not belong to the attempt.
  get_write_buffers().flush_all();
  // A cached lock would let PostgreSQL change a version that the nodes have removed.
  get_transaction_writes().row_caches.clear();
  for (RowStore* rows : {input.returned_rows, input.proposed_rows}) {
    if (rows != nullptr) rows->clear_rows();
  }
  AttemptResult result;
  try {
    run_in_subtransaction([&] {
      NodeAttempt(input, result).run(std::move(plan), std::move(external_sources), is_analyzed);
    });
  } catch (RollbackRequest& request) {
    return {.rollback_reason = request.reason,
            .contended_locators = std::move(request.contended_locators),
            .statistics = std::move(result.statistics)};
  } catch (const UnsupportedPartition&) {
    return {.rollback_reason = kUnsupportedPartitionReason};
  }
  if (input.is_partition_key_assigned) note_partition_moves(input, result);
  return result;
}

}  // namespace mpp
