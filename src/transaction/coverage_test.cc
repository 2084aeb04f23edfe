#include "transaction/coverage.h"

#include <gtest/gtest.h>

#include <random>

namespace mpp {
namespace {

constexpr Gxid kFirstGxid = 10;
constexpr Gxid kEndGxid = 16;

// Returns every snapshot of the gxids in [kFirstGxid, kEndGxid).
std::vector<DistributedSnapshot> list_all_snapshots() {
  std::vector<DistributedSnapshot> snapshots;
  for (Gxid xmax = kFirstGxid; xmax <= kEndGxid; ++xmax) {
    for (uint64_t mask = 0; mask < uint64_t{1} << (xmax - kFirstGxid); ++mask) {
      DistributedSnapshot& snapshot = snapshots.emplace_back(xmax);
      for (Gxid gxid = kFirstGxid; gxid < xmax; ++gxid) {
        if ((mask >> (gxid - kFirstGxid) & 1) != 0) snapshot.running_gxids.push_back(gxid);
      }
    }
  }
  return snapshots;
}

class CoverageTest : public testing::Test {
 protected:
  LiveSnapshots draw_coverage() {
    const auto draw_snapshot = [&] { return all_snapshots[random() % all_snapshots.size()]; };
    LiveSnapshots coverage{draw_snapshot()};
    for (size_t count = random() % 4 == 0 ? 70 : random() % 4; count > 0; --count) {
      coverage.snapshots.push_back(draw_snapshot());
    }
    return coverage;
  }

  const std::vector<DistributedSnapshot> all_snapshots = list_all_snapshots();
  std::mt19937_64 random{1};
};

TEST_F(CoverageTest, IntersectionCoversExactlyWhatBothCover) {
  for (int round = 0; round < 500; ++round) {
    const LiveSnapshots left = draw_coverage();
    const LiveSnapshots right = draw_coverage();
    const LiveSnapshots both = intersect_coverage(left, right);
    for (const DistributedSnapshot& snapshot : all_snapshots) {
      ASSERT_EQ(is_covered(both, snapshot),
                is_covered(left, snapshot) && is_covered(right, snapshot));
    }
  }
}

TEST_F(CoverageTest, ClassesAgreeWithEveryCoveredSnapshot) {
  for (int round = 0; round < 2000; ++round) {
    const LiveSnapshots coverage = draw_coverage();
    VisibilityClassifier classifier(coverage);
    const Gxid creator = kFirstGxid + random() % (kEndGxid - kFirstGxid);
    const Gxid deleter = kFirstGxid + random() % (kEndGxid - kFirstGxid);
    const auto creator_class = classifier.classify(creator);
    const auto deleter_class = classifier.classify(deleter);
    ASSERT_EQ(creator_class.has_value(), coverage.floor.is_finished(creator));
    if (!creator_class || !deleter_class) continue;
    bool is_version_seen = false;
    bool are_seen_alike = true;
    for (const DistributedSnapshot& snapshot : all_snapshots) {
      if (!is_covered(coverage, snapshot)) continue;
      is_version_seen |= snapshot.is_finished(creator) && !snapshot.is_finished(deleter);
      are_seen_alike &= snapshot.is_finished(creator) == snapshot.is_finished(deleter);
    }
    ASSERT_EQ(classifier.is_version_needed(*creator_class, *deleter_class), is_version_seen);
    ASSERT_EQ(creator_class == deleter_class, are_seen_alike);
  }
}

}  // namespace
}  // namespace mpp
