#include <fstream>
#include <iterator>

#include "common/hash.h"
#include "common/random_vectors.h"
#include "engine/store/test_node.h"

namespace mpp {
namespace {

class RowWriterTest : public testing::Test, public TestNode {
 protected:
  RowWriterTest() {
    options.write_buffer_bytes = 20000;
    restart();
  }
};

TEST_F(RowWriterTest, KeyDependsOnUndecidedInsertAndDelete) {
  const TransactionContext inserter = begin();
  const TransactionContext waiter = begin();
  const RowId row_id = insert(inserter, {{1, 0}}).first_row_id;
  EXPECT_EQ(insert(waiter, {{2, 0}, {1, 0}}).blocking_gxid, inserter.gxid);
  commit(inserter);
  const DuplicateKey duplicate = insert(waiter, {{2, 0}, {1, 0}}).duplicate_key.value();
  EXPECT_EQ(duplicate.key_id, 7);
  EXPECT_EQ(duplicate.key_values, std::vector<Value>{int64_t{1}});

  const TransactionContext deleter = begin();
  call<WriteRowsReply>(WriteRows{deleter, replica, schema, {row_id}});
  EXPECT_EQ(insert(waiter, {{2, 0}, {1, 0}}).blocking_gxid, deleter.gxid);
  commit(deleter);
  EXPECT_NE(insert(waiter, {{2, 0}, {1, 0}}).first_row_id, kInvalidRowId);
  commit(waiter);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(1, 2));
}

TEST_F(RowWriterTest, UpdateInheritsOnlyTheKeysOfRowsThatItDeletes) {
  const RowId row_id = insert_and_commit(make_accounts(1, 3));
  const TransactionContext transaction = begin();
  const auto has_duplicate = [&](std::vector<RowId> row_ids, const std::vector<Account>& accounts) {
    return call<WriteRowsReply>(
               WriteRows{transaction, replica, schema, row_ids, {}, encode_accounts(accounts)})
        .duplicate_key.has_value();
  };
  EXPECT_FALSE(has_duplicate({row_id}, {{1, 1}}));
  EXPECT_TRUE(has_duplicate({row_id}, {{1, 2}}));
  EXPECT_TRUE(has_duplicate({row_id + 1}, {{2, 1}, {3, 1}}));
  EXPECT_TRUE(has_duplicate({row_id + 2}, {{3, 1}, {3, 2}}));
}

TEST_F(RowWriterTest, KeysOfAllTypesMatchTheModel) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100; ++round) {
    schema = {.storage_id = schema.storage_id + 1,
              .unique_keys = {{.are_nulls_distinct = round % 2 == 0}}};
    for (ColumnNumber number = 1; number <= 1 + round % 3; ++number) {
      schema.columns.push_back({number, {kRandomTypeIds[random() % std::size(kRandomTypeIds)]}});
      schema.unique_keys[0].columns.push_back(number);
    }
    const auto are_equal = [&](const ColumnSchema& column, const Value& left, const Value& right) {
      if (!is_null(left) && !is_null(right))
        return compare_values(column.type.id, left, right) == 0;
      return is_null(left) && is_null(right) && !schema.unique_keys[0].are_nulls_distinct;
    };
    std::vector<std::vector<Value>> model;
    const TransactionContext transaction = begin();
    for (int request = 0; request < 30; ++request) {
      std::vector<Vector> columns;
      const uint32_t row_count = 1 + random() % 3;
      for (const ColumnSchema& column : schema.columns) {
        columns.push_back(make_random_vector(random, column.type.id, row_count));
      }
      auto rows = model;
      bool has_duplicate = false;
      for (uint32_t row = 0; row < row_count; ++row) {
        std::vector<Value> key;
        for (const Vector& column : columns) key.push_back(column.get_value(row));
        has_duplicate |= std::ranges::any_of(rows, [&](const std::vector<Value>& other) {
          return std::ranges::all_of(schema.columns, [&](const ColumnSchema& column) {
            return are_equal(column, key[column.column_number - 1],
                             other[column.column_number - 1]);
          });
        });
        rows.push_back(key);
      }
      const auto reply = call<WriteRowsReply>(
          WriteRows{transaction, replica, schema, {}, {}, encode_columns(columns)});
      ASSERT_EQ(reply.duplicate_key.has_value(), has_duplicate) << "round " << round;
      if (!has_duplicate) model = rows;
    }
    settle(transaction, false);
  }
}

TEST_F(RowWriterTest, RandomKeysAreFoundBeforeAndAfterTheFilterIsBuilt) {
  const auto make_uuid = [](int64_t id) -> Value {
    return Int128{static_cast<int64_t>(hash_integer(id))} * id;
  };
  const auto make_text = [](int64_t id) -> Value { return std::to_string(hash_integer(id)); };
  const auto make_numeric = [](int64_t id) -> Value {
    return fmt::format("{}.5{}", id, id % 2 == 0 ? "0" : "");
  };
  const std::pair<TypeId, Value (*)(int64_t)> kinds[] = {
      {TypeId::kUuid, make_uuid}, {TypeId::kText, make_text}, {TypeId::kNumeric, make_numeric}};
  for (size_t round = 0; round < 6; ++round) {
    const auto& [type_id, make_value] = kinds[round % 3];
    const bool is_composite = round >= 3;
    schema = {schema.storage_id + 1, {{1, {type_id}}}, {}, {{.key_id = 7, .columns = {1}}}};
    if (is_composite) {
      schema.columns.insert(schema.columns.begin(), {2});
      schema.unique_keys[0].columns = {2, 1};
    }
    const auto encode_keys = [&](int64_t first_id, int64_t count) {
      std::vector<Value> values;
      for (int64_t id = first_id; id < first_id + count; ++id) values.push_back(make_value(id));
      std::vector<Vector> columns = {make_vector(type_id, values)};
      if (is_composite)
        columns.insert(columns.begin(), make_constant_vector(TypeId::kInt64, int64_t{1}, count));
      return encode_columns(std::move(columns));
    };
    const TransactionContext transaction = begin();
    call<WriteRowsReply>(WriteRows{transaction, replica, schema, {}, {}, encode_keys(0, 5000)});
    for (const int64_t count : {20, 2000, 20}) {
      const auto reply = call<FindKeysReply>(
          FindKeys{transaction, replica, schema, 7, encode_keys(5000 - count / 2, count)});
      for (int64_t row = 0; row < count; ++row) {
        ASSERT_EQ(reply.results[row].status,
                  row < count / 2 ? RowStatus::kOk : RowStatus::kDeleted);
      }
    }
  }
}

TEST_F(RowWriterTest, FindKeysReportsEachHolder) {
  const RowId row_id = insert_and_commit({{1, 0}});
  const TransactionContext other = begin();
  insert(other, {{2, 0}});
  TransactionContext transaction = begin();
  transaction.command_id = 5;
  insert(transaction, {{3, 0}});
  const std::vector<Value> keys = {int64_t{1}, int64_t{2}, int64_t{3}, int64_t{4}, int64_t{1}, {}};
  const auto results =
      call<FindKeysReply>(FindKeys{transaction, replica, schema, 7,
                                   encode_columns({make_vector(TypeId::kInt64, keys)})})
          .results;
  EXPECT_EQ(results[0].row_id, row_id);
  EXPECT_EQ(results[1].gxid, other.gxid);
  EXPECT_EQ(results[2].creator_command_id, 5);
  EXPECT_EQ(results[3].status, RowStatus::kDeleted);
  EXPECT_EQ(results[4].row_id, row_id);
  EXPECT_EQ(results[5].status, RowStatus::kDeleted);
}

TEST_F(RowWriterTest, BulkLoadWritesSortedFilesWithConsecutiveRowIds) {
  const TransactionContext transaction = begin();
  for (int64_t batch = 0; batch < 50; ++batch) {
    insert(transaction, make_accounts(batch * 100, 100, batch * 7 % 11), true);
  }
  insert(transaction, {});
  commit(transaction);
  const auto table = capture();
  EXPECT_EQ(list_accounts(*table).size(), 5000);
  EXPECT_LT(table->list_segments().size(), 10);
  for (const VisibleSegment& visible : table->list_segments()) {
    const Vector balances = visible.segment->read_column(schema.columns[1]);
    const Vector row_ids = visible.segment->read_column(get_hidden_column(kRowIdColumn));
    for (uint32_t row = 1; row < balances.row_count; ++row) {
      ASSERT_LE(get_integer(balances, row - 1), get_integer(balances, row));
      ASSERT_EQ(get_integer(row_ids, row - 1) + 1, get_integer(row_ids, row));
    }
  }
  EXPECT_FALSE(std::filesystem::is_empty(options.segment_directory));
}

TEST_F(RowWriterTest, BlockedBulkLoadKeepsEachRowOnce) {
  for (const int64_t blocked_id : {10, 2990}) {
    schema.storage_id++;
    const TransactionContext blocker = begin();
    insert(blocker, {{blocked_id, 1}});
    const TransactionContext loader = begin();
    int blocked_count = 0;
    for (int64_t batch = 0; batch < 30; ++batch) {
      while (insert(loader, make_accounts(batch * 100, 100), batch < 29).blocking_gxid != 0) {
        if (++blocked_count == 2) settle(blocker, false);
      }
    }
    commit(loader);
    EXPECT_EQ(blocked_count, 2);
    EXPECT_EQ(list_accounts(*capture()), make_accounts(0, 3000));
  }
}

TEST_F(RowWriterTest, BulkLoadFindsDuplicateInEarlierSegment) {
  const TransactionContext transaction = begin();
  for (int64_t batch = 0; batch < 30; ++batch)
    insert(transaction, make_accounts(batch * 100, 100), true);
  insert(transaction, {{5, 0}}, true);
  EXPECT_TRUE(insert(transaction, {}).duplicate_key);
  EXPECT_EQ(get_sqlstate([&] { prepare(transaction); }), sqlstate::kProtocolViolation);
}

TEST_F(RowWriterTest, RollbackDropsBufferedRowsAndRunningBuild) {
  TransactionContext transaction = begin();
  insert(transaction, {{-1, 0}});
  transaction.subtransaction_id = 2;
  for (int64_t batch = 0; batch < 3; ++batch)
    insert(transaction, make_accounts(batch * 1000, 1000), true);
  transaction.aborted_subtransactions = {{2, 2}};
  commit(transaction);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(-1, 1));
  wait_until([&] { return count_files() == 0; });
}

TEST_F(RowWriterTest, RowsThatDoNotMatchTheSchemaAreRefused) {
  schema.columns[1].type.id = TypeId::kText;
  EXPECT_EQ(get_sqlstate([&] { insert(begin(), {{1, 0}}); }), sqlstate::kProtocolViolation);
}

}  // namespace
}  // namespace mpp
