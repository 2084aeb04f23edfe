#include "coordinator/access/key_order/updated_keys.h"

#include <algorithm>
#include <map>

#include "coordinator/access/key_order/key_changes.h"
#include "coordinator/session_state/transaction_local.h"
#include "coordinator/write/transaction_writes.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_trigger.h"
#include "commands/trigger.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchRowCount = 1024;
constexpr size_t kMaxBatchBytes = size_t{256} << 10;
// The order of more keys is checked in parts, so that they need no temporary file.
constexpr size_t kMaxOrderedKeyBytes = size_t{4} << 20;

std::vector<ColumnSchema> list_key_columns(const TableDescriptor& table) {
  std::vector<ColumnSchema> columns = table.schema.columns;
  std::erase_if(columns, [&](const ColumnSchema& column) {
    return std::ranges::count(table.key_columns, column.column_number) == 0;
  });
  return columns;
}

// The key columns of some old or new versions in one table.
struct VersionBatch {
  VersionBatch(std::shared_ptr<const TableDescriptor> descriptor, VersionKind version_kind)
      : table(std::move(descriptor)), kind(version_kind), columns(list_key_columns(*table)) {}

  void move_rows(KeyChanges& changes) {
    std::vector<ColumnNumber> numbers(columns.size());
    std::ranges::transform(columns, numbers.begin(), &ColumnSchema::column_number);
    changes.add_versions(table, kind, numbers, values.finish(), std::exchange(row_numbers, {}));
  }

  std::shared_ptr<const TableDescriptor> table;
  VersionKind kind;
  std::vector<ColumnSchema> columns;
  RowConverter converter{columns};
  BatchBuilder values = converter.make_builder();
  std::vector<int64_t> row_numbers;
};

struct Command {
  void check_keys() {
    for (auto& [batch_key, batch] : batches) batch.move_rows(changes);
    if (needs_order) {
      changes.refuse_wrong_order();
    } else {
      changes.refuse_cycle();
    }
  }

  // Precondition: the changes of all earlier rows are in the write buffers.
  void start_row(Relation relation) {
    const bool is_ordered = needs_order || has_ordered_key_triggers(relation);
    if (is_ordered && changes.get_byte_count() >= kMaxOrderedKeyBytes) {
      check_keys();
      // The nodes refuse these keys now if only a later row frees them.
      for (const auto& [batch_key, batch] : batches)
        get_write_buffers().flush_unchecked_keys(*batch.table);
      changes = KeyChanges();
    }
    needs_order = is_ordered;
    ++row_count;
  }

  // Returns the batch to whose values the caller must append the version of the current row.
  VersionBatch& add_version(Relation relation, VersionKind kind) {
    VersionBatch& batch =
        batches.try_emplace({relation->rd_id, kind}, describe_table(relation), kind).first->second;
    if (batch.row_numbers.size() == kMaxBatchRowCount ||
        batch.values.get_byte_count() >= kMaxBatchBytes)
      batch.move_rows(changes);
    batch.row_numbers.push_back(row_count);
    expects_new_version = kind == VersionKind::kOld;
    return batch;
  }

  SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
  KeyChanges changes;
  std::map<std::pair<Oid, VersionKind>, VersionBatch> batches;
  int64_t row_count = 0;
  bool expects_new_version = false;
  bool may_insert = false;
  // A table with ordered triggers has taken or freed a key.
  bool needs_order = false;
};

struct Commands : std::map<CommandId, Command> {
  void discard_subtransaction(SubTransactionId first_id) {
    std::erase_if(*this,
                  [&](const auto& entry) { return entry.second.subtransaction_id >= first_id; });
  }
};

TransactionLocal<Commands> commands;

}  // namespace

bool has_ordered_key_triggers(Relation relation) {
  const TriggerDesc* triggers = relation->trigdesc;
  return triggers != nullptr &&
         std::ranges::any_of(
             std::span(triggers->triggers, triggers->numtriggers), [](const Trigger& trigger) {
               return TRIGGER_FOR_ROW(trigger.tgtype) && trigger.tgenabled != TRIGGER_DISABLED &&
                      (trigger.tgfoid == F_RI_FKEY_CASCADE_UPD ||
                       RI_FKey_trigger_type(trigger.tgfoid) == RI_TRIGGER_NONE);
             });
}

void note_old_keys(Relation relation, CommandId command_id, const CachedRow& row) {
  // A subscription changes one row with each command, and runs no executor that would check it.
  if (get_transaction_writes().running_modifications.empty() ||
      describe_table(relation)->schema.unique_keys.empty())
    return;
  Command& command = (*commands)[command_id];
  command.start_row(relation);
  VersionBatch& batch = command.add_version(relation, VersionKind::kOld);
  for (size_t index = 0; index < batch.columns.size(); ++index) {
    batch.values.get_column(index).append_row(
        row.batch->columns[batch.table->get_column_index(batch.columns[index].column_number)],
        row.row_index);
  }
  batch.values.end_row();
}

void expect_insertions(CommandId command_id) { (*commands)[command_id].may_insert = true; }

void note_new_keys(Relation relation, CommandId command_id, TupleTableSlot* slot) {
  const auto entry = commands->find(command_id);
  if (entry == commands->end()) return;
  Command& command = entry->second;
  if (!command.expects_new_version) {
    if (!command.may_insert || !has_ordered_key_triggers(relation) ||
        describe_table(relation)->schema.unique_keys.empty())
      return;
    command.start_row(relation);
  }
  VersionBatch& batch = command.add_version(relation, VersionKind::kNew);
  batch.converter.append_slot(slot, batch.values);
}

void note_deleted_keys(Relation relation, CommandId command_id, int64_t locator) {
  const auto entry = commands->find(command_id);
  // Only an earlier row can have taken the key too soon.
  if (entry == commands->end() || entry->second.row_count == 0 ||
      !has_ordered_key_triggers(relation))
    return;
  note_old_keys(relation, command_id, get_row_cache(relation).load_row(locator));
  entry->second.expects_new_version = false;
}

void check_updated_keys(CommandId command_id) {
  const auto entry = commands->extract(command_id);
  if (entry && entry.mapped().row_count > 1) entry.mapped().check_keys();
}

}  // namespace mpp
