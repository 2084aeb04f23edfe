#include "common/thread.h"

#include <gtest/gtest.h>
#include <sched.h>

namespace mpp {
namespace {

cpu_set_t get_thread_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

TEST(ThreadTest, ConsecutivePositionsHaveDifferentHomeCores) {
  const cpu_set_t process_cores = get_thread_cores();
  const int core_count = CPU_COUNT(&process_cores);
  cpu_set_t used_cores{};
  for (int position = 5; position < 5 + core_count; ++position) {
    set_home_cores(position, 1);
    start_thread("test", [&] {
      confine_to_home_cores(true);
      cpu_set_t cores = get_thread_cores();
      EXPECT_EQ(CPU_COUNT(&cores), 1);
      CPU_OR(&used_cores, &used_cores, &cores);
      confine_to_home_cores(false);
      cores = get_thread_cores();
      EXPECT_TRUE(CPU_EQUAL(&cores, &process_cores));
    }).join();
  }
  set_home_cores(0, 0);
  EXPECT_TRUE(CPU_EQUAL(&used_cores, &process_cores));
}

}  // namespace
}  // namespace mpp
