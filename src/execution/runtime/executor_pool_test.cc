#include "execution/runtime/executor_pool.h"

#include <gtest/gtest.h>

#include <latch>

namespace mpp {
namespace {

using enum BlockingScope::Accounting;

struct FunctionJob final : ExecutorPool::Job {
  explicit FunctionJob(std::function<void()> body) : function(std::move(body)) {}
  bool run(TaskClock::time_point deadline) override {
    current_deadline = deadline;
    if (!is_started.exchange(true)) function();
    return false;
  }

  static inline thread_local TaskClock::time_point current_deadline;
  std::function<void()> function;
  std::atomic<bool> is_started = false;
};

TEST(ExecutorPool, YieldingJobLetsAnotherRunOnTheOnlyThread) {
  std::atomic<bool> has_other_run = false;
  std::latch finished(1);
  ExecutorPool pool(1);
  pool.schedule(std::make_shared<FunctionJob>([&] {
                  pool.schedule(std::make_shared<FunctionJob>([&] { has_other_run = true; }),
                                false);
                  while (!has_other_run) yield_time_slice();
                  finished.count_down();
                }),
                false);
  finished.wait();
  EXPECT_TRUE(has_other_run);
}

TEST(ExecutorPool, OnlyAWaitingShortJobEndsATimeSliceEarly) {
  std::latch finished(1);
  ExecutorPool pool(1);
  pool.schedule(std::make_shared<FunctionJob>([&] {
                  std::this_thread::sleep_for(std::chrono::milliseconds(1));
                  const bool has_ended = has_time_slice_ended(TaskClock::time_point::max());
                  // On an overloaded machine, the whole slice may have passed.
                  EXPECT_TRUE(!has_ended || TaskClock::now() >= FunctionJob::current_deadline);
                  pool.schedule(std::make_shared<FunctionJob>([] {}), false);
                  EXPECT_TRUE(has_time_slice_ended(TaskClock::time_point::max()));
                  finished.count_down();
                }),
                false);
  finished.wait();
}

TEST(ExecutorPool, JobGetsTheThreadsThatOthersDoNotUse) {
  constexpr size_t kThreadCount = 8;
  for (const size_t other_job_count : {0, 3, 7}) {
    std::latch started(static_cast<ptrdiff_t>(other_job_count));
    std::latch finished(1);
    ExecutorPool pool(kThreadCount);
    for (size_t index = 0; index < other_job_count; ++index) {
      pool.schedule(std::make_shared<FunctionJob>([&] {
                      started.count_down();
                      finished.wait();
                    }),
                    false);
    }
    started.wait();
    pool.schedule(std::make_shared<FunctionJob>([&] {
                    EXPECT_EQ(count_available_threads(), kThreadCount - other_job_count);
                    finished.count_down();
                  }),
                  false);
    finished.wait();
  }
}

TEST(ExecutorPool, BlockedJobsDoNotCountTowardTheThreadLimit) {
  constexpr int kJobCount = 40;
  constexpr int kThreadCount = 2;
  std::atomic<int> running_count = 0;
  std::latch blocked(kJobCount);
  std::latch finished(kJobCount);
  const auto do_work = [&] {
    EXPECT_LE(++running_count, kThreadCount);
    std::this_thread::yield();
    --running_count;
  };
  ExecutorPool pool(kThreadCount);
  for (int index = 0; index < kJobCount; ++index) {
    pool.schedule(std::make_shared<FunctionJob>([&] {
                    for (int round = 0; round < 20; ++round) {
                      do_work();
                      const BlockingScope scope(round % 2 == 0 ? kCharged : kUncharged);
                      if (round == 0) blocked.arrive_and_wait();
                    }
                    finished.count_down();
                  }),
                  false);
  }
  finished.wait();
}

}  // namespace
}  // namespace mpp
