#include "storage/table/origin_stamps.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace mpp {
namespace {

using OriginSet = OriginStamps::OriginSet;

TEST(OriginStampsTest, CoveredSnapshotsSeeTheSameAfterMergesAndARestart) {
  constexpr Gxid kFirstGxid = 10;
  constexpr Gxid kEndGxid = 2000;
  constexpr uint64_t kOriginCount = 100'000;
  std::mt19937_64 generator(1);
  RecordLog log;
  OriginStamps stamps({}, OriginStampKind::kKeyUpdate, log);
  std::map<Gxid, uint64_t> origins_by_gxid;
  std::map<RecordId, std::string> records;
  const auto apply_changes = [&] {
    for (RecordChange& change : log.take_changes()) {
      records.erase(change.key);
      if (change.value) records[change.key] = *change.value;
    }
  };
  LiveSnapshots coverage{.snapshots = {{.xmax = kFirstGxid}}};
  for (Gxid gxid = kFirstGxid; gxid < kEndGxid; ++gxid) {
    OriginSet origins;
    origins.add(origins_by_gxid[gxid] = generator() % kOriginCount);
    stamps.add_stamp(gxid, std::move(origins));
    coverage.floor = {.xmax = gxid};
    if (gxid % 500 == 0) coverage.snapshots.push_back({gxid, {gxid - 1}});
    VisibilityClassifier classifier(coverage);
    stamps.merge_stamps(classifier);
    apply_changes();
  }
  EXPECT_LT(records.size(), 100);

  OriginStamps restored({}, OriginStampKind::kKeyUpdate, log);
  for (const auto& [id, value] : records)
    restored.restore_stamp(id, std::get<OriginStampRecord>(decode_record(id, value)));
  OriginSet all_origins;
  all_origins.addRange(0, kOriginCount);
  coverage.snapshots.push_back(coverage.floor);
  for (const DistributedSnapshot& snapshot : coverage.snapshots) {
    OriginSet expected;
    for (const auto& [gxid, origin] : origins_by_gxid) {
      if (!snapshot.is_finished(gxid)) expected.add(origin);
    }
    EXPECT_TRUE(stamps.select_unseen(snapshot, all_origins) == expected);
    EXPECT_TRUE(restored.select_unseen(snapshot, all_origins) == expected);
  }
  restored.erase_stamps_before(kEndGxid);
  apply_changes();
  EXPECT_TRUE(records.empty());
}

}  // namespace
}  // namespace mpp
