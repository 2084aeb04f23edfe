#include "execution/scan/segment_loader.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <semaphore>

#include "execution/operator_fixture.h"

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
    }
  }
  void TearDown() override {
    for (const std::string& path : paths_) std::filesystem::remove(path);
  }

  // Returns the numbers of the rows whose value is below `limit`, in the order of the scan. The
  // files are evicted first, unless their file system keeps them in memory.
  std::vector<int64_t> scan_from_disk(int64_t limit) {
    const auto table = std::make_shared<TableSnapshot>();
    for (const std::string& path : paths_) {
      const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
      fdatasync(descriptor);
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
      table->segments.push_back({Segment::open_file(path)});
    }
    scan_.filters = {make_comparison(Comparison::kLess, make_column(scan_.columns[0].column_id, {}),
                                     make_constant(limit, {}))};
    plan.root.operation = scan_;
    const auto source = make_scan(get_context(), table, {}, {scan_.columns[1].column_id},
                                  {&loader_, [this] { wake_count_.release(); }});
    const auto reader = source->create_reader();
    std::vector<int64_t> rows;
    Batch batch;
    for (ReadResult result; (result = reader->read(batch)) != ReadResult::kFinished;) {
      if (result == ReadResult::kBlocked) wake_count_.acquire();
      for (uint32_t row = 0; result == ReadResult::kBatch && row < batch.row_count; ++row) {
        rows.push_back(std::get<int64_t>(batch.columns[0].get_value(row)));
      }
    }
    return rows;
  }

  ScanOperator scan_;
  std::vector<std::string> paths_;
  std::counting_semaphore<> wake_count_{0};
  SegmentLoader loader_{2};
};

TEST_F(SegmentLoaderTest, ScanFromAnySegmentReadsEachRowOnce) {
  for (const int64_t limit : {kValueCount, kValueCount / 50, int64_t{10}}) {
    std::vector<int64_t> expected_rows;
    for (int64_t row = 0; row < int64_t{kSegmentCount} * kSegmentRowCount; ++row) {
      if (get_value(row) < limit) expected_rows.push_back(row);
    }
    for (const size_t position : {0U, 4U, kSegmentCount - 1, kSegmentCount + 2}) {
      loader_.report_position(scan_.storage_id, position);
      std::vector<int64_t> rows = scan_from_disk(limit);
      std::ranges::sort(rows);
      ASSERT_EQ(rows, expected_rows) << "limit " << limit << ", position " << position;
    }
  }
}

}  // namespace
}  // namespace mpp
