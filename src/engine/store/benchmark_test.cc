// Measures one node's store without the host and the network. The tests are disabled because they
// take a minute and assert no timing. To run them:
//   engine_test --gtest_also_run_disabled_tests --gtest_filter='*StoreBenchmark*'

#include <ctime>
#include <deque>
#include <random>

#include "common/hash.h"
#include "common/vector_builder.h"
#include "engine/store/test_node.h"

namespace mpp {
namespace {

constexpr int kMeasureColumnCount = 21;
constexpr uint32_t kLoadBatchRowCount = 8192;

// Returns the CPU seconds that all threads use while `action` runs.
template <typename Action>
double measure_cpu_seconds(Action action) {
  const std::clock_t start = std::clock();
  action();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// A fact table: a key of the parameter's type, a date that orders it, a text and integers.
class StoreBenchmark : public testing::TestWithParam<std::tuple<TypeId, int64_t>>, public TestNode {
 protected:
  StoreBenchmark() {
    options.segment_file_min_rows = EngineOptions().segment_file_min_rows;
    restart();
    schema.columns = {{1, {key_type_id}}, {2, {TypeId::kDate}}, {3, {TypeId::kText}}};
    for (ColumnNumber number = 4; number < 4 + kMeasureColumnCount; ++number) {
      schema.columns.push_back({number, {TypeId::kInt32}});
    }
  }

  [[nodiscard]] Value make_key(int64_t id) const {
    if (key_type_id == TypeId::kInt64) return id;
    return static_cast<Int128>(UInt128{hash_integer(id)} << 64 | hash_integer(~id));
  }

  std::string encode_rows(int64_t first_id, uint32_t row_count) {
    VectorBuilder keys(key_type_id);
    VectorBuilder dates(TypeId::kDate);
    VectorBuilder texts(TypeId::kText);
    for (int64_t id = first_id; id < first_id + row_count; ++id) {
      keys.append_value(make_key(id));
      dates.append_int64(id / 5000 + static_cast<int64_t>(random() % 5));
      texts.append_string(fmt::format("T{:012}", random() % 1'000'000'000'000));
    }
    std::vector<Vector> columns = {keys.finish(), dates.finish(), texts.finish()};
    for (int index = 0; index < kMeasureColumnCount; ++index) {
      const Vector& values = columns.emplace_back(make_flat_vector(TypeId::kInt32, row_count));
      std::generate_n(values.get_values<int64_t>(), row_count,
                      [&] { return random() % (4 << index); });
    }
    return encode_columns(std::move(columns));
  }

  void load_table() {
    const TransactionContext transaction = begin();
    std::vector<AppendBufferedRows> requests;
    for (int64_t id = 0; id < table_row_count; id += kLoadBatchRowCount) {
      requests.push_back({transaction, replica, schema, encode_rows(id, kLoadBatchRowCount)});
    }
    const double seconds = measure_cpu_seconds([&] {
      for (AppendBufferedRows& request : requests) {
        ASSERT_FALSE(call<WriteRowsReply>(std::move(request)).duplicate_key);
      }
      ASSERT_FALSE(flush_rows(transaction).duplicate_key);
      commit(transaction);
    });
    fmt::print("load: {:.2f} million rows per CPU second\n", table_row_count / seconds / 1e6);
  }

  // As on a cluster, the floor trails the newest commit.
  void advance_floor() {
    floors.push_back(take_snapshot());
    if (floors.size() > 2) floors.pop_front();
    call<SynchronizeNodeReply>(SynchronizeNode{.live_snapshots = {floors.front()}});
  }

  void update_row(int64_t id) {
    const TransactionContext transaction = begin();
    const Vector key = make_constant_vector(key_type_id, make_key(id), 1);
    RowId row_id = kInvalidRowId;
    const auto table = capture(transaction);
    for (const auto& [segment, deleted_positions, shard_id, segment_id, row_count] :
         table->list_segments()) {
      for (const uint32_t position : segment->find_rows(schema.columns[0], key)) {
        if (deleted_positions && deleted_positions->contains(position)) continue;
        row_id =
            get_integer(segment->read_rows(get_hidden_column(kRowIdColumn), {&position, 1}), 0);
      }
    }
    const auto locks = call<RowVersionsReply>(
        AcquireRowLocks{transaction, replica, schema, {row_id}, {RowLockMode::kNoKeyExclusive}});
    ASSERT_FALSE(
        call<WriteRowsReply>(
            WriteRows{
                transaction, replica, schema, {row_id}, {}, locks.rows, {locks.results[0].origin}})
            .duplicate_key);
    commit(transaction);
  }

  void measure_updates(std::string_view name, int64_t key_count) {
    constexpr int kUpdateCount = 10000;
    const double seconds = measure_cpu_seconds([&] {
      for (int index = 0; index < kUpdateCount; ++index) {
        if (index % 1000 == 0) advance_floor();
        update_row(static_cast<int64_t>(random() % key_count));
      }
    });
    fmt::print("{}: {:.0f} us of CPU each, {} segments\n", name, seconds / kUpdateCount * 1e6,
               get_size().segment_count);
  }

  void measure_batches() {
    constexpr int kBatchCount = 200;
    std::vector<std::string> batches;
    for (int index = 0; index < kBatchCount; ++index) {
      batches.push_back(encode_rows(table_row_count + index * 1000, 1000));
    }
    const double seconds = measure_cpu_seconds([&] {
      for (std::string& rows : batches) {
        const TransactionContext transaction = begin();
        ASSERT_FALSE(
            call<WriteRowsReply>(WriteRows{transaction, replica, schema, {}, {}, std::move(rows)})
                .duplicate_key);
        commit(transaction);
        advance_floor();
      }
    });
    fmt::print("1000-row batch: {:.0f} us of CPU each\n", seconds / kBatchCount * 1e6);
  }

  const TypeId key_type_id = std::get<0>(GetParam());
  const int64_t table_row_count = std::get<1>(GetParam());
  std::mt19937_64 random{1};
  std::deque<DistributedSnapshot> floors;
};

TEST_P(StoreBenchmark, DISABLED_LoadAndUpdate) {
  load_table();
  measure_updates("point update", table_row_count);
  measure_updates("hot row update", 1);
  measure_batches();
  fmt::print("restart: {:.1f} ms of CPU\n", measure_cpu_seconds([&] { restart(); }) * 1e3);
  EXPECT_EQ(get_size().row_count, table_row_count + 200'000);
}

INSTANTIATE_TEST_SUITE_P(KeysAndSizes, StoreBenchmark,
                         testing::Combine(testing::Values(TypeId::kInt64, TypeId::kUuid),
                                          testing::Values(1 << 20, 1 << 23)));

}  // namespace
}  // namespace mpp
