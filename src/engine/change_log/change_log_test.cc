#include "engine/change_log/change_log.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

constexpr StorageId kStorageId = 7;
constexpr Int128 kBaseHash = 42;

class ChangeLogTest : public testing::Test {
 protected:
  void append_groups(PendingGroups groups, uint32_t row_count, size_t byte_count = 100) {
    log_->append_groups(kStorageId, std::move(groups),
                        {true, row_count, std::string(byte_count, static_cast<char>(row_count))},
                        now_);
  }
  PendingGroups get_groups() { return log_->find_groups(kStorageId, kBaseHash).value(); }

  alignas(8) std::array<char, 8192> memory_{};
  const std::unique_ptr<ChangeLog> log_ = std::make_unique<ChangeLog>(memory_, 1);
  ChangeLog::Clock::time_point now_{std::chrono::hours(1)};
};

TEST_F(ChangeLogTest, ExtendedGroupsSelectAllTheirEntries) {
  append_groups({kBaseHash}, 3);
  append_groups({kBaseHash + 1}, 4);
  append_groups(get_groups(), 5);
  const LogSelection selection = get_groups().selection.value();
  EXPECT_EQ(selection.row_count, 8);
  EXPECT_EQ(selection.ranges, (std::vector<SequenceRange>{{0, 1}, {2, 3}}));
  const DeliverLogEntries delivery = log_->list_undelivered_entries(kStorageId, selection, {});
  ASSERT_EQ(delivery.entries.size(), 3);
  EXPECT_EQ(delivery.entries.back().bytes, std::string(100, 5));
}

TEST_F(ChangeLogTest, GroupsEndWithTheirFirstEntry) {
  append_groups({kBaseHash}, 1, 1500);
  int extension_count = 0;
  for (; extension_count < 100 && log_->find_groups(kStorageId, kBaseHash); ++extension_count)
    append_groups(get_groups(), 1, 1500);
  EXPECT_EQ(extension_count, 4);
}

TEST_F(ChangeLogTest, OversizedGroupsAreRecordedAsFailed) {
  append_groups({kBaseHash}, 1, memory_.size());
  EXPECT_FALSE(get_groups().selection);
  append_groups({kBaseHash}, ChangeLog::kMaxSelectedRowCount);
  append_groups(get_groups(), 1);
  EXPECT_FALSE(get_groups().selection);
}

TEST_F(ChangeLogTest, StreamWithoutReadersEnds) {
  log_->open_stream(kStorageId, {}, [] { return Gxid{1}; }, now_);
  const ChangeLog::StreamDescription stream = log_->find_stream(kStorageId).value();
  for (Gxid gxid = 1; gxid <= 2; ++gxid) {
    EXPECT_TRUE(log_->find_stream(kStorageId));
    now_ += 2 * ChangeLog::kStreamTimeout;
    log_->append_entry(stream, gxid, 1, {}, now_);
  }
  EXPECT_FALSE(log_->find_stream(kStorageId));
}

}  // namespace
}  // namespace mpp
