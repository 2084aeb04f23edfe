#include <random>

#include "common/hash.h"
#include "common/vector_builder.h"
#include "engine/store/test_node.h"

namespace mpp {
namespace {

enum class KeyKind { kAscending, kRandomInteger, kUuid, kText, kComposite };

// A table of two columns: a key that is a function of the row's id, and that id.
class KeyLookupTest : public testing::TestWithParam<KeyKind>, public TestNode {
 protected:
  KeyLookupTest() {
    const KeyKind kind = GetParam();
    const TypeId type_id = kind == KeyKind::kUuid   ? TypeId::kUuid
                           : kind == KeyKind::kText ? TypeId::kText
                                                    : TypeId::kInt64;
    schema.columns = {{1, {type_id}}, {2, {TypeId::kInt64}}};
    schema.order_by.clear();
    schema.unique_keys = {{.key_id = 1, .columns = {1}}};
    if (kind == KeyKind::kComposite) schema.unique_keys[0].columns.push_back(2);
    options.queries.spill_directory = options.segment_directory;
    options.segment_file_min_rows = EngineOptions().segment_file_min_rows;
    restart();
  }

  [[nodiscard]] Value make_key(int64_t id) const {
    const uint64_t hash = hash_integer(id);
    if (GetParam() == KeyKind::kAscending) return id;
    if (GetParam() == KeyKind::kComposite) return id % 3;
    if (GetParam() == KeyKind::kRandomInteger) return static_cast<int64_t>(hash);
    if (GetParam() == KeyKind::kText) return fmt::format("user-{:016x}", hash);
    return static_cast<Int128>(UInt128{hash} << 64 | hash_integer(~id));
  }

  [[nodiscard]] std::string encode_rows(int64_t first_id, int64_t row_count,
                                        size_t column_count = 2) const {
    VectorBuilder keys(schema.columns[0].type.id);
    VectorBuilder ids(TypeId::kInt64);
    for (int64_t id = first_id; id < first_id + row_count; ++id) {
      keys.append_value(make_key(id));
      ids.append_int64(id);
    }
    std::vector<Vector> columns = {keys.finish(), ids.finish()};
    columns.resize(column_count);
    return encode_columns(std::move(columns));
  }

  // Returns false for a duplicate key.
  bool try_insert(std::string rows, bool is_committed = true) {
    const TransactionContext transaction = begin();
    const bool is_inserted =
        !call<WriteRowsReply>(WriteRows{transaction, replica, schema, {}, {}, std::move(rows)})
             .duplicate_key;
    if (is_inserted && is_committed) prepare(transaction);
    settle(transaction, is_inserted && is_committed);
    return is_inserted;
  }

  size_t count_rows_by_key(int64_t id, DistributedSnapshot snapshot) {
    return call<ReadByKeyReply>(ReadByKey{{.snapshot = std::move(snapshot)},
                                          replica,
                                          schema.storage_id,
                                          schema.columns[0],
                                          encode_rows(id, 1, 1),
                                          {schema.columns[1]}})
        .batches.size();
  }

  std::vector<RowResult> find_keys(const TransactionContext& transaction, int64_t first_id,
                                   int64_t key_count) {
    const size_t column_count = schema.unique_keys[0].columns.size();
    return call<FindKeysReply>(FindKeys{transaction, replica, schema, 1,
                                        encode_rows(first_id, key_count, column_count)})
        .results;
  }
};

TEST_P(KeyLookupTest, FindsEveryKeyWhileSegmentsChange) {
  constexpr int64_t kBatchRowCount = 5000;
  std::mt19937_64 random(1);
  std::vector<bool> is_live;
  for (int round = 0; round < 30; ++round) {
    const auto first_id = std::ssize(is_live);
    const bool is_committed = round % 7 != 3;
    ASSERT_TRUE(try_insert(encode_rows(first_id, kBatchRowCount), is_committed));
    is_live.resize(first_id + kBatchRowCount, is_committed);
    const DistributedSnapshot old_snapshot = take_snapshot();

    const TransactionContext transaction = begin();
    const std::vector<RowResult> holders = find_keys(transaction, 0, std::ssize(is_live) + 100);
    for (size_t id = 0; id < holders.size(); ++id) {
      ASSERT_EQ(holders[id].status == RowStatus::kOk, id < is_live.size() && is_live[id]) << id;
    }
    const auto deleted_id = static_cast<int64_t>(random() % is_live.size());
    const bool was_live = is_live[deleted_id];
    if (was_live) {
      lock_row(transaction, holders[deleted_id].row_id, RowLockMode::kExclusive);
      call<WriteRowsReply>(WriteRows{transaction, replica, schema, {holders[deleted_id].row_id}});
      is_live[deleted_id] = false;
    }
    was_live ? commit(transaction) : settle(transaction, false);
    synchronize({old_snapshot});
    if (round % 10 == 9) call(CompactStorage{schema});

    for (int lookup = 0; lookup < 20; ++lookup) {
      const auto id = lookup == 0 ? deleted_id : static_cast<int64_t>(random() % is_live.size());
      ASSERT_EQ(try_insert(encode_rows(id, 1), false), !is_live[id]) << id;
      if (GetParam() == KeyKind::kComposite) continue;
      ASSERT_EQ(count_rows_by_key(id, take_snapshot()), is_live[id]) << id;
      ASSERT_EQ(count_rows_by_key(id, old_snapshot), id == deleted_id ? was_live : is_live[id]);
    }
    if (round == 1) wait_until([&] { return capture()->shards.at(0).key_directories != nullptr; });
  }
}

INSTANTIATE_TEST_SUITE_P(Keys, KeyLookupTest,
                         testing::Values(KeyKind::kAscending, KeyKind::kRandomInteger,
                                         KeyKind::kUuid, KeyKind::kText, KeyKind::kComposite));

}  // namespace
}  // namespace mpp
