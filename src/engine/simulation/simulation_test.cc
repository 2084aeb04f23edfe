#include "engine/simulation/test_simulation.h"

namespace mpp::simulation {
namespace {

class SimulationTest : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};

TEST_P(SimulationTest, MatchesTheModelUnderDelayLossAndCrashes) {
  const auto [part_index, cluster_version] = GetParam();
  const uint64_t seed_count = get_seed_count();
  size_t commit_count = 0;
  size_t map_change_count = 0;
  for (uint64_t index = 0; index < seed_count && !HasFailure(); ++index) {
    const uint64_t seed = index * kPartCount + part_index;
    SCOPED_TRACE(seed);
    Simulation simulation(seed, cluster_version);
    for (int step = 0; step < 20000 && !HasFailure(); ++step) {
      if (step == 10000 && index % 2 == 1) simulation.raise_cluster_version();
      simulation.run_step();
    }
    if (!HasFailure()) simulation.check_convergence();
    commit_count += simulation.get_commit_count();
    map_change_count += simulation.get_map_change_count();
  }
  EXPECT_GT(commit_count, 50 * seed_count);
  EXPECT_GT(map_change_count, 20 * seed_count);
  fmt::print("{} commits and {} changes of the shard map\n", commit_count, map_change_count);
}

INSTANTIATE_TEST_SUITE_P(Parts, SimulationTest,
                         testing::Combine(testing::Range<uint64_t>(0, kPartCount),
                                          testing::Range(kSupportedVersions.min,
                                                         kSupportedVersions.max + 1)));

}  // namespace
}  // namespace mpp::simulation
