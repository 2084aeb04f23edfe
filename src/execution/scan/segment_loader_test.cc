#include "execution/scan/segment_loader.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <semaphore>
#include <thread>

#include "execution/operator_fixture.h"
#include "storage/encoding/row_selection.h"
#include "storage/test_tables.h"

namespace mpp {
namespace {

constexpr uint32_t kSegmentCount = 9;
constexpr uint32_t kSegmentRowCount = 10 * kRowGroupRowCount;
constexpr int64_t kValueCount = 1 << 20;

int64_t get_value(int64_t row) { return row * row % 1000003 * 7919 % kValueCount; }

// A table of files with a pseudorandom column and the row number.
class SegmentLoaderTest : public testing::Test, protected OperatorFixture {
 protected:
  void SetUp() override {
    constexpr ColumnNumber kColumnNumbers[] = {1, 2};
    for (const ColumnNumber number : kColumnNumbers) {
      scan_.columns.push_back({plan.add_column({TypeId::kInt64}), {number, {TypeId::kInt64}}});
    }
    for (uint32_t index = 0; index < kSegmentCount; ++index) {
      const Vector values = make_flat_vector(TypeId::kInt64, kSegmentRowCount);
      const Vector rows = make_flat_vector(TypeId::kInt64, kSegmentRowCount);
      for (uint32_t row = 0; row < kSegmentRowCount; ++row) {
        rows.get_values<int64_t>()[row] = index * kSegmentRowCount + row;
        values.get_values<int64_t>()[row] = get_value(rows.get_values<int64_t>()[row]);
      }
      paths_.push_back(fmt::format("{}/loader-{}-{}", testing::TempDir(), getpid(), index));
      std::ofstream(paths_.back())
          << encode_segment(kColumnNumbers, {{values, rows}, kSegmentRowCount}, {});
      append_segment(*table_, {Segment::open_file(paths_.back())});
    }
  }
  void TearDown() override {
    loader_.stop();
    set_segment_cache_capacity(size_t{256} << 20);
    for (const std::string& path : paths_) std::filesystem::remove(path);
  }

  // A scan for the numbers of the rows whose value is below the limit.
  struct RunningScan {
    // Returns false at the end.
    bool read_batch() {
      Batch batch;
      const ReadResult result = reader->read(batch);
      if (result == ReadResult::kBlocked) wake_count->acquire();
      for (uint32_t row = 0; result == ReadResult::kBatch && row < batch.row_count; ++row) {
        rows.push_back(std::get<int64_t>(batch.columns[0].get_value(row)));
      }
      return result != ReadResult::kFinished;
    }

    std::vector<int64_t> finish() {
      while (read_batch()) {
      }
      std::ranges::sort(rows);
      return rows;
    }

    std::shared_ptr<std::counting_semaphore<>> wake_count =
        std::make_shared<std::counting_semaphore<>>(0);
    std::unique_ptr<Source> source;
    std::unique_ptr<SourceReader> reader;
    std::vector<int64_t> rows;
  };

  // Returns the expected rows.
  std::vector<int64_t> set_limit(int64_t limit) {
    scan_.filters = {make_comparison(Comparison::kLess, make_column(scan_.columns[0].column_id, {}),
                                     make_constant(limit, {}))};
    plan.root.operation = scan_;
    std::vector<int64_t> rows;
    for (int64_t row = 0; row < int64_t{kSegmentCount} * kSegmentRowCount; ++row) {
      if (get_value(row) < limit) rows.push_back(row);
    }
    return rows;
  }

  RunningScan start_scan() {
    RunningScan scan;
    scan.source = make_scan(get_context(), table_, {}, {scan_.columns[1].column_id},
                            {&loader_, [count = scan.wake_count] { count->release(); }});
    scan.reader = scan.source->create_reader();
    return scan;
  }

  ScanOperator scan_;
  std::vector<std::string> paths_;
  const std::shared_ptr<TableSnapshot> table_ = std::make_shared<TableSnapshot>();
  SegmentLoader loader_{2};
};

TEST_F(SegmentLoaderTest, ConcurrentScansReadEachRowOnceBesideStalledAndAbandonedOnes) {
  for (const int64_t limit : {kValueCount / 8, int64_t{10}}) {
    const std::vector<int64_t> expected_rows = set_limit(limit);
    for (const size_t capacity : {0, 800'000}) {
      set_segment_cache_capacity(capacity);
      RunningScan stalled_scan = start_scan();
      while (stalled_scan.rows.empty()) stalled_scan.read_batch();
      start_scan().read_batch();
      {
        std::vector<std::jthread> threads;
        for (int index = 0; index < 4; ++index) {
          threads.emplace_back(
              [&, scan = start_scan()]() mutable { EXPECT_EQ(scan.finish(), expected_rows); });
        }
      }
      EXPECT_EQ(stalled_scan.finish(), expected_rows);
    }
  }
}

}  // namespace
}  // namespace mpp
