#include "engine/store/mirror_queue.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

using namespace std::chrono_literals;

class MirrorQueueTest : public testing::Test, public DurableStore {
 public:
  void load_records(const std::function<void(uint64_t, std::string_view)>& /*visit*/) override {}
  void apply_changes(std::span<const RecordChange> /*changes*/) override {}
  void flush() override {}
  void log_file_write(std::string_view /*name*/, uint64_t /*offset*/,
                      std::string_view /*bytes*/) override {}
  void log_file_removal(std::string_view /*name*/) override {}
  ReplicationPositions get_replication_positions() override { return positions_; }
  void wake_at_mirror_flush(uint64_t position) override { wake_position_ = position; }

 protected:
  void add_flush(uint64_t position) {
    positions_.flushed = position;
    queue_.run_callbacks({[this, position] { answered_positions_.push_back(position); }});
  }

  std::optional<bool> get_health(MirrorQueue::Clock::duration elapsed_time) {
    const auto report = queue_.make_report(start_time_ + elapsed_time, 20s);
    return report ? std::optional(report->is_healthy) : std::nullopt;
  }

  ReplicationPositions positions_;
  uint64_t wake_position_ = 0;
  std::vector<uint64_t> answered_positions_;
  MirrorQueue::Clock::time_point start_time_ = MirrorQueue::Clock::now();
  MirrorQueue queue_{*this};
};

TEST_F(MirrorQueueTest, HoldsCallbacksUntilTheMirrorFlushesOrIsNotRequired) {
  add_flush(5);
  queue_.set_required(true);
  for (const uint64_t position : {10, 20, 30}) add_flush(position);
  EXPECT_EQ(answered_positions_, (std::vector<uint64_t>{5}));
  positions_.mirror_flushed = 29;
  queue_.run_callbacks({});
  EXPECT_EQ(answered_positions_, (std::vector<uint64_t>{5, 10, 20}));
  EXPECT_EQ(wake_position_, 30);
  // The node reports the loss, but only the coordinator ends the wait.
  EXPECT_EQ(get_health(1s), true);
  EXPECT_EQ(get_health(40s), false);
  queue_.run_callbacks({});
  EXPECT_EQ(answered_positions_.size(), 3);
  queue_.set_required(false);
  queue_.run_callbacks({});
  EXPECT_EQ(answered_positions_.back(), 30);
}

TEST_F(MirrorQueueTest, SlowMirrorIsLostDespiteItsProgress) {
  queue_.set_required(true);
  add_flush(1000);
  for (const auto elapsed_time : {30s, 60s, 100s}) {
    ++positions_.mirror_flushed;
    EXPECT_EQ(get_health(elapsed_time), elapsed_time < 80s);
  }
}

TEST_F(MirrorQueueTest, StaleMirrorIsHealthyOnlyIfItReplaysPromptly) {
  add_flush(10);
  EXPECT_EQ(get_health(0s), false);
  positions_.mirror_flushed = 10;
  EXPECT_EQ(get_health(1s), std::nullopt);
  add_flush(20);
  positions_.mirror_replayed = 10;
  EXPECT_EQ(get_health(10s), false);
  positions_.mirror_replayed = 20;
  EXPECT_EQ(get_health(11s), true);
}

}  // namespace
}  // namespace mpp
