#include "common/parallel_runner.h"

#include <gtest/gtest.h>

#include <array>
#include <latch>
#include <set>
#include <stdexcept>

namespace mpp {
namespace {

constexpr size_t kThreadCount = 8;

size_t count_threads_in_nested_loops(ParallelRunner& runner) {
  std::vector<std::thread::id> thread_ids(100);
  runner.run_loop(10, [&](size_t outer_index) {
    runner.run_loop(10, [&](size_t inner_index) {
      thread_ids[10 * outer_index + inner_index] = std::this_thread::get_id();
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    });
  });
  return std::set(thread_ids.begin(), thread_ids.end()).size();
}

TEST(ParallelRunnerTest, UsesAllIdleCores) {
  ParallelRunner runner("test", kThreadCount, kThreadCount);
  std::latch all_started(kThreadCount);
  std::vector<std::thread::id> thread_ids(kThreadCount);
  runner.run_loop(kThreadCount, [&](size_t index) {
    thread_ids[index] = std::this_thread::get_id();
    all_started.arrive_and_wait();
  });
  EXPECT_EQ(std::set(thread_ids.begin(), thread_ids.end()).size(), kThreadCount);
}

TEST(ParallelRunnerTest, NestedLoopsRunEachIterationOnce) {
  ParallelRunner runner("test", kThreadCount, kThreadCount);
  std::vector<int> call_counts(50'000);
  runner.run_loop(1000, [&](size_t outer_index) {
    runner.run_loop(50, [&](size_t inner_index) { ++call_counts[50 * outer_index + inner_index]; });
  });
  EXPECT_EQ(call_counts, std::vector(50'000, 1));
}

TEST(ParallelRunnerTest, NestedLoopsShareMaxThreadCount) {
  ParallelRunner runner("test", kThreadCount, 3);
  EXPECT_LE(count_threads_in_nested_loops(runner), 3);
}

TEST(ParallelRunnerTest, StartsNoHelperWhileQueriesUseAllCores) {
  ParallelRunner runner("test", 4, 4);
  const std::array<QueryThreadScope, 3> query_threads;
  EXPECT_EQ(count_threads_in_nested_loops(runner), 1);
}

TEST(ParallelRunnerTest, RethrowsAfterRunningIterationsHaveEnded) {
  ParallelRunner runner("test", kThreadCount, kThreadCount);
  for (size_t failing_index = 0; failing_index < 100; ++failing_index) {
    std::atomic<int> running_count = 0;
    const auto run_iteration = [&](size_t index) {
      if (index >= failing_index) throw std::range_error("injected failure");
      ++running_count;
      std::this_thread::sleep_for(std::chrono::microseconds(50));
      --running_count;
    };
    EXPECT_THROW(runner.run_loop(100, run_iteration), std::range_error);
    EXPECT_EQ(running_count, 0);
  }
}

}  // namespace
}  // namespace mpp
