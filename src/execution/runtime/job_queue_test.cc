#include "execution/runtime/job_queue.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

using std::chrono::milliseconds;

struct CountingJob final : JobQueue::Job {
  using Job::Job;
  bool run(TaskClock::time_point /*deadline*/) override { return ++run_count > 0; }
  int run_count = 0;
};

class JobQueueTest : public testing::Test {
 protected:
  std::shared_ptr<CountingJob> add_job(milliseconds used_time, int priority = 0) {
    auto job = std::make_shared<CountingJob>(priority);
    queue_.add_run_time(*job, used_time);
    queue_.push_job(job, false, now_);
    return job;
  }

  std::shared_ptr<CountingJob> add_new_job(TaskClock::duration expected_time) {
    auto job = std::make_shared<CountingJob>(0, expected_time);
    queue_.push_job(job, false, now_);
    return job;
  }

  void run_jobs(int count, milliseconds time_slice) {
    for (int index = 0; index < count; ++index) {
      std::shared_ptr<JobQueue::Job> job = queue_.pop_job();
      job->run(now_ += time_slice);
      queue_.add_run_time(*job, time_slice);
      queue_.push_job(std::move(job), false, now_);
    }
  }

  JobQueue queue_{1};
  TaskClock::time_point now_ = TaskClock::now();
};

TEST_F(JobQueueTest, MediumJobsRunOldestFirst) {
  const auto older = add_job(milliseconds(100));
  const auto newer = add_job(milliseconds(20));
  run_jobs(50, milliseconds(2));
  EXPECT_EQ(older->run_count, 50);
  EXPECT_EQ(newer->run_count, 0);
}

TEST_F(JobQueueTest, RunawayJobLosesItsSeniority) {
  const auto older = add_job(milliseconds(450));
  const auto newer = add_job(milliseconds(20));
  run_jobs(10, milliseconds(4));
  EXPECT_EQ(newer->run_count, 10);
}

TEST_F(JobQueueTest, EachPriorityDoublesTheShare) {
  const auto low = add_job(milliseconds(600), -1);
  const auto normal = add_job(milliseconds(600));
  const auto highest = add_job(milliseconds(600), 100);
  run_jobs(350, milliseconds(1));
  EXPECT_NEAR(low->run_count, 10, 1);
  EXPECT_NEAR(normal->run_count, 20, 1);
  EXPECT_NEAR(highest->run_count, 320, 2);
}

TEST_F(JobQueueTest, LongJobsTakeTurnsAndKeepTheirShare) {
  const auto first = add_job(milliseconds(600));
  const auto second = add_job(milliseconds(60'000));
  const auto medium = add_job(milliseconds(20));
  run_jobs(360, milliseconds(1));
  EXPECT_NEAR(first->run_count, 20, 1);
  EXPECT_NEAR(second->run_count, 20, 1);
  EXPECT_NEAR(medium->run_count, 320, 2);
}

TEST_F(JobQueueTest, NewJobRunsNextAfterAnyIdleTime) {
  add_job(milliseconds(20));
  add_job(milliseconds(600));
  run_jobs(1000, milliseconds(4));
  const auto job = add_job(milliseconds(0));
  run_jobs(1, milliseconds(4));
  EXPECT_EQ(job->run_count, 1);
}

TEST_F(JobQueueTest, ShortJobDoesNotQueueBehindOlderJobsThatAreExpectedToBeLonger) {
  for (const int expected_milliseconds : {3, 8, 100, 10'000}) {
    for (int index = 0; index < 100; ++index) add_new_job(milliseconds(expected_milliseconds));
  }
  const auto job = add_new_job(std::chrono::microseconds(500));
  EXPECT_EQ(queue_.pop_job(), job);
}

TEST_F(JobQueueTest, JobThatExceedsItsExpectedTimeIsDemoted) {
  add_new_job(std::chrono::microseconds(500));
  run_jobs(2, milliseconds(20));
  const auto newer = add_new_job(std::chrono::microseconds(500));
  EXPECT_EQ(queue_.pop_job(), newer);
}

TEST_F(JobQueueTest, DemotedJobGoesFirstInItsNewLevelForALimitedRunTime) {
  for (const auto& [used_milliseconds, is_first] : {std::pair{20, true}, {40, false}}) {
    const auto older = add_new_job(milliseconds(100));
    const auto demoted = std::make_shared<CountingJob>(0, std::chrono::microseconds(500));
    queue_.add_run_time(*demoted, milliseconds(used_milliseconds));
    queue_.push_job(demoted, false, now_);
    EXPECT_EQ(queue_.pop_job(), is_first ? demoted : older);
    queue_.pop_job();
  }
}

TEST_F(JobQueueTest, OverestimatedJobDoesNotStartInTheLongLevel) {
  const auto long_job = add_job(milliseconds(600));
  const auto job = add_new_job(std::chrono::hours(1));
  run_jobs(180, milliseconds(1));
  EXPECT_GE(job->run_count, 160);
}

TEST_F(JobQueueTest, TimeSliceFollowsTheShortestQueuedJob) {
  add_new_job(milliseconds(100));
  EXPECT_EQ(queue_.get_time_slice(), JobQueue::kMaxTimeSlice);
  add_new_job(milliseconds(2));
  EXPECT_EQ(queue_.get_time_slice(), milliseconds(4));
  add_new_job({});
  EXPECT_EQ(queue_.get_time_slice(), milliseconds(1));
  queue_.pop_job();
  queue_.pop_job();
  EXPECT_EQ(queue_.get_time_slice(), JobQueue::kMaxTimeSlice);
}

TEST_F(JobQueueTest, UrgentJobIsMovedAndNotDuplicated) {
  const auto other = add_job(milliseconds(0));
  const auto job = add_job(milliseconds(600));
  EXPECT_FALSE(queue_.push_job(job, false, now_));
  EXPECT_FALSE(queue_.push_job(job, true, now_));
  EXPECT_EQ(queue_.pop_job(), job);
  EXPECT_EQ(queue_.pop_job(), other);
  EXPECT_TRUE(queue_.is_empty());
}

}  // namespace
}  // namespace mpp
