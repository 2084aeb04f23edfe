#pragma once

// Fakes and helpers for the store's tests.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/batch_codec.h"
#include "engine/store/row_writer.h"
#include "engine/write_protocol.h"
#include "storage/durable_store.h"
#include "storage/table/segment_builder.h"
#include "storage/table_snapshot.h"

namespace mpp {

inline constexpr ShardReplica kTestReplica = {0, kInitialReplicaId};

// Keeps its records in memory, and loses unflushed units in a crash.
class LossyDurableStore final : public DurableStore {
 public:
  void load_records(const std::function<void(uint64_t, std::string_view)>& visit) override {
    flush();
    for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
      visit(record->first, record->second);
    }
  }
  void apply_changes(std::span<const RecordChange> changes) override {
    unflushed_units_.emplace_back(changes.begin(), changes.end());
  }
  void flush() override {
    ++flush_count_;
    for (const std::vector<RecordChange>& unit : std::exchange(unflushed_units_, {})) {
      for (const RecordChange& change : unit) {
        if (change.value) {
          records_[change.key] = *change.value;
        } else {
          records_.erase(change.key);
        }
      }
    }
  }

  // Loses all but the first `kept_unit_count` unflushed units.
  void crash(size_t kept_unit_count = 0) {
    unflushed_units_.resize(std::min(kept_unit_count, unflushed_units_.size()));
  }
  std::map<uint64_t, std::string>& get_records() { return records_; }
  [[nodiscard]] size_t get_flush_count() const { return flush_count_; }

 private:
  std::map<uint64_t, std::string> records_;
  std::vector<std::vector<RecordChange>> unflushed_units_;
  size_t flush_count_ = 0;
};

// A store without threads. No segment is large enough for a file.
struct SingleThreadedStore {
  SingleThreadedStore(NodeIndex node_index, uint64_t incarnation, DurableStore& disk)
      : store(node_index, incarnation, disk, files),
        environment{node_index, store, files, builder, UINT32_MAX, [](auto task) { task(); }} {}

  SegmentFiles files{{.directory = testing::TempDir()}};
  SegmentBuilder builder{files, UINT32_MAX};
  NodeStore store;
  WriteEnvironment environment;
};

// A row of the test table, which is ordered by balance and has a unique key on id.
struct Account {
  int64_t id = 0;
  int64_t balance = 0;

  auto operator<=>(const Account&) const = default;
};

inline TableSchema make_account_schema(StorageId storage_id = 1) {
  return {.storage_id = storage_id,
          .columns = {{.column_number = 1}, {.column_number = 2}},
          .order_by = {2},
          .unique_keys = {{.key_id = 7, .columns = {1}}}};
}

inline std::string encode_columns(std::vector<Vector> columns) {
  const uint32_t row_count = columns.front().row_count;
  std::string bytes;
  encode_batch({std::move(columns), row_count}, bytes);
  return bytes;
}

inline std::string encode_accounts(const std::vector<Account>& accounts) {
  std::vector<Value> ids;
  std::vector<Value> balances;
  for (const Account& account : accounts) {
    ids.emplace_back(account.id);
    balances.emplace_back(account.balance);
  }
  return encode_columns({make_vector(TypeId::kInt64, ids), make_vector(TypeId::kInt64, balances)});
}

inline int64_t get_integer(const Vector& vector, uint32_t row) {
  return std::get<int64_t>(vector.get_value(row));
}

// Returns the visible rows with their row ids.
inline std::multimap<Account, RowId> scan_accounts(const TableSnapshot& table) {
  std::multimap<Account, RowId> accounts;
  for (const auto& [segment, deleted_positions, shard_id, segment_id, row_count] :
       table.list_segments()) {
    const Vector ids = segment->read_column({.column_number = 1});
    const Vector balances = segment->read_column({.column_number = 2});
    const Vector row_ids = segment->read_column(get_hidden_column(kRowIdColumn));
    for (uint32_t row = 0; row < ids.row_count; ++row) {
      if (deleted_positions && deleted_positions->contains(row)) continue;
      accounts.emplace(Account{get_integer(ids, row), get_integer(balances, row)},
                       get_integer(row_ids, row));
    }
  }
  return accounts;
}

inline std::vector<Account> list_accounts(const TableSnapshot& table) {
  std::vector<Account> accounts;
  for (const auto& [account, row_id] : scan_accounts(table)) accounts.push_back(account);
  return accounts;
}

}  // namespace mpp
