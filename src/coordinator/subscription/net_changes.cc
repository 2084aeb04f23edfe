#include "coordinator/subscription/net_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <deque>
#include <map>

#include "common/serialization.h"
#include "coordinator/subscription/target_table.h"
#include "coordinator/write/key_lookup.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// What the changes so far have made of one row.
struct NetRow {
  // The version before the first change, which the transaction has locked. Null for a new row.
  const TargetLeaf* old_leaf = nullptr;
  int64_t old_locator = 0;
  // Null once the row is deleted.
  const TargetLeaf* new_leaf = nullptr;
  PartialRow values;
  // Indexes of the row's first and last change.
  std::optional<size_t> first_change;
  size_t last_change = 0;
};

struct KeyState {
  // The row that has the key after the changes so far.
  NetRow* row = nullptr;
  // Whether an UPDATE or DELETE names the key.
  bool is_searched = false;
  // Whether PostgreSQL's handler applies all further changes that involve the key.
  bool is_deferred = false;
};

struct Change : DecodedChange {
  KeyState* old_key = nullptr;
  KeyState* new_key = nullptr;
  // Null if the change is left out.
  NetRow* row = nullptr;
};

// The keys that the changes name in one leaf.
class LeafKeys {
 public:
  explicit LeafKeys(const TargetLeaf& leaf) : leaf_(leaf), builder_(list_key_types(leaf)) {}

  KeyState* add_key(const PartialRow& row) {
    const auto visit_columns = [&](auto visit) {
      for (size_t index = 0; index < leaf_.key_converters.size(); ++index) {
        const auto& column = row.columns[leaf_.root_indexes[leaf_.key->columns[index] - 1]];
        visit(index, column.value, !column.is_set || column.is_null);
      }
    };
    std::string bytes;
    visit_columns([&](size_t index, Datum value, bool is_null) {
      bytes += serialize(leaf_.key_converters[index].to_value(value, is_null));
    });
    const auto [entry, is_new] = states_by_bytes_.try_emplace(std::move(bytes));
    if (is_new) {
      states_.push_back(&entry->second);
      visit_columns([&](size_t index, Datum value, bool is_null) {
        leaf_.key_converters[index].append_datum(builder_.get_column(index), value, is_null);
      });
      builder_.end_row();
    }
    return &entry->second;
  }

  // Finds the rows with the keys, locks those that are searched, and appends them to `rows`.
  void lock_rows(std::deque<NetRow>& rows) {
    const std::vector<std::optional<int64_t>> holders =
        find_key_holders(*leaf_.table, *leaf_.key, builder_.finish());
    std::vector<int64_t> locators;
    absl::flat_hash_map<int64_t, int> key_counts;
    for (size_t index = 0; index < states_.size(); ++index) {
      if (!holders[index]) continue;
      ++key_counts[*holders[index]];
      if (states_[index]->is_searched) locators.push_back(*holders[index]);
    }
    note_row_lock_request(RowLockMode::kExclusive, locators.size());
    RowCache& cache = get_row_cache(leaf_.get_relation());
    cache.request_rows(locators,
                       {.mode = RowLockMode::kExclusive,
                        .command_id = call_postgres([] { return GetCurrentCommandId(true); }),
                        .stops_at_conflict = false,
                        .may_be_removed = true});
    for (size_t index = 0; index < states_.size(); ++index) {
      if (!holders[index]) continue;
      KeyState& state = *states_[index];
      const CachedRow* row = state.is_searched ? cache.find_row(*holders[index]) : nullptr;
      // Keys with different bytes, such as 1.0 and 1.00, can name the same row.
      state.is_deferred =
          row == nullptr || row->result.status != RowStatus::kOk || key_counts[*holders[index]] > 1;
      if (state.is_deferred) continue;
      state.row = &rows.emplace_back(NetRow{.old_leaf = &leaf_, .old_locator = *holders[index]});
    }
  }

 private:
  static std::vector<TypeId> list_key_types(const TargetLeaf& leaf) {
    std::vector<TypeId> type_ids;
    for (const ColumnNumber column : leaf.key->columns)
      type_ids.push_back(leaf.table->schema.columns[leaf.table->get_column_index(column)].type.id);
    return type_ids;
  }

  const TargetLeaf& leaf_;
  absl::node_hash_map<std::string, KeyState> states_by_bytes_;
  // In the order of the rows of `builder_`.
  std::vector<KeyState*> states_;
  BatchBuilder builder_;
};

class NetChanges {
 public:
  explicit NetChanges(TargetTable& table) : table_(table) {}

  // Decodes the messages up to the first that the table does not support.
  void decode(std::span<const StreamMessage* const> messages) {
    for (const StreamMessage* message : messages) {
      check_for_interrupts();
      const std::optional<DecodedChange> change = table_.decode_change(*message);
      if (!change) break;
      changes_.push_back({*change});
    }
  }

  void lock_rows() {
    // The data nodes report the duplicate keys of plain inserts.
    if (std::ranges::none_of(changes_, &Change::old_leaf)) return;
    const auto add_key = [&](const TargetLeaf* leaf, const PartialRow& row) -> KeyState* {
      if (leaf == nullptr || leaf->key == nullptr) return nullptr;
      return keys_.try_emplace(leaf->table->schema.storage_id, *leaf).first->second.add_key(row);
    };
    for (Change& change : changes_) {
      change.old_key = add_key(change.old_leaf, change.old_row);
      change.new_key = add_key(change.new_leaf, change.new_row);
      if (change.old_key != nullptr) change.old_key->is_searched = true;
    }
    // An eviction between the requests would make write_rows() fetch single rows.
    get_transaction_writes().row_caches.clear();
    for (auto& [storage_id, keys] : keys_) keys.lock_rows(rows_);
  }

  // Applies the changes to `rows_`, or leaves them out.
  void combine_changes() {
    for (size_t index = 0; index < changes_.size(); ++index) {
      Change& change = changes_[index];
      if (is_applicable(change)) {
        apply_change(change, index);
        continue;
      }
      for (const TargetLeaf* leaf : {change.old_leaf, change.new_leaf}) {
        if (leaf != nullptr && !leaf->are_keys_independent) return;
      }
      for (KeyState* key : {change.old_key, change.new_key}) {
        if (key != nullptr) key->is_deferred = true;
      }
    }
  }

  // A row gives up its old keys at its first change, and takes its new ones at its last. The keys
  // that exist between two writes thus existed together on the publisher too, so no split of the
  // writes into requests can cause a duplicate.
  void write_rows() {
    for (size_t index = 0; index < changes_.size(); ++index) {
      check_for_interrupts();
      NetRow* row = changes_[index].row;
      if (row == nullptr) continue;
      if (row->first_change == index && row->old_leaf != nullptr) replace_old_version(*row);
      if (row->last_change == index && row->new_leaf != nullptr)
        table_.insert_row(*row->new_leaf, row->values);
    }
    get_write_buffers().flush_all();
  }

  [[nodiscard]] bool is_applied(size_t index) const {
    return index < changes_.size() && changes_[index].row != nullptr;
  }

 private:
  static bool is_applicable(const Change& change) {
    const KeyState* old_key = change.old_key;
    const KeyState* new_key = change.new_key;
    if (old_key != nullptr && (old_key->is_deferred || old_key->row == nullptr)) return false;
    return new_key == nullptr || new_key == old_key ||
           (!new_key->is_deferred && new_key->row == nullptr);
  }

  void apply_change(Change& change, size_t index) {
    NetRow& row = change.old_key != nullptr ? *std::exchange(change.old_key->row, nullptr)
                                            : rows_.emplace_back();
    if (change.new_leaf != nullptr && row.first_change) change.new_row.fill_from(row.values);
    if (change.new_key != nullptr) change.new_key->row = &row;
    row.new_leaf = change.new_leaf;
    row.values = change.new_row;
    row.first_change = row.first_change.value_or(index);
    row.last_change = index;
    change.row = &row;
  }

  // Updates the version and clears `row.new_leaf`, or else deletes it.
  void replace_old_version(NetRow& row) {
    const TargetLeaf& leaf = *row.old_leaf;
    if (row.new_leaf != nullptr) {
      const PartialRow merged = table_.merge_row(leaf, row.old_locator, row.values);
      if (row.new_leaf == &leaf && (row.first_change == row.last_change ||
                                    table_.has_same_keys(leaf, row.old_locator, merged))) {
        row.new_leaf = nullptr;
        return table_.update_row(leaf, row.old_locator, merged);
      }
      row.values = table_.copy_row(merged);
    }
    table_.delete_row(leaf, row.old_locator);
  }

  TargetTable& table_;
  std::vector<Change> changes_;
  std::map<StorageId, LeafKeys> keys_;
  std::deque<NetRow> rows_;
};

}  // namespace

std::vector<const StreamMessage*> write_net_changes(
    std::span<const StreamMessage* const> messages) {
  // A lookup must find the rows of earlier changes.
  get_write_buffers().flush_all();
  MemoryContext context = make_memory_context(TopTransactionContext);
  std::vector<const StreamMessage*> remaining_messages;
  {
    const MemoryContextScope scope(context);
    TargetTable table(messages.front()->get_relation_id());
    NetChanges changes(table);
    changes.decode(messages);
    changes.lock_rows();
    changes.combine_changes();
    changes.write_rows();
    table.close();
    for (size_t index = 0; index < messages.size(); ++index) {
      if (!changes.is_applied(index)) remaining_messages.push_back(messages[index]);
    }
  }
  MemoryContextDelete(context);
  return remaining_messages;
}

}  // namespace mpp
