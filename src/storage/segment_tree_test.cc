#include "storage/segment_tree.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace mpp {
namespace {

struct ModelSegment {
  std::vector<ColumnBounds> bounds;
  bool is_hidden = false;
};
using Model = std::map<SegmentId, ModelSegment>;

void expect_equal_segments(const SegmentTree& tree, const Model& model, IntegerRange range) {
  const auto test = [&](BoundsList bounds) {
    return do_ranges_overlap(get_bounds(bounds, 1).range, range);
  };
  std::vector<std::pair<SegmentId, bool>> expected;
  uint64_t visible_count = 0;
  size_t found_count = 0;
  for (const auto& [segment_id, segment] : model) {
    if (test(segment.bounds)) expected.emplace_back(segment_id, segment.is_hidden);
    visible_count += segment.is_hidden ? 0 : 1;
    tree.visit_segment(segment_id, [&](const VisibleSegment&, BoundsList) { ++found_count; });
  }
  std::vector<std::pair<SegmentId, bool>> actual;
  tree.visit_segments(test, [&](const VisibleSegment& visible, BoundsList) {
    actual.emplace_back(visible.segment_id, !visible.segment);
  });
  EXPECT_EQ(actual, expected);
  EXPECT_EQ(found_count, model.size());
  EXPECT_EQ(tree.get_totals().segment_count, visible_count);
  EXPECT_EQ(tree.get_last_id(), model.empty() ? 0 : model.rbegin()->first);
}

TEST(SegmentTreeTest, CopiesKeepTheirSegmentsThroughRandomChanges) {
  const auto segment = Segment::from_bytes("");
  for (int seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    SegmentTree tree;
    Model model;
    std::vector<std::pair<SegmentTree, Model>> copies;
    for (int step = 0; step < 4000; ++step) {
      const SegmentId new_id = 1 + (seed % 2 == 0 ? step : random() % 4000);
      const auto existing = model.lower_bound(random() % (step + 1));
      if (random() % 4000 > static_cast<unsigned>(step) && !model.contains(new_id)) {
        std::vector<ColumnBounds>& bounds = model[new_id].bounds;
        if (random() % 100 != 0) bounds = {{1, {step, step + static_cast<int>(random() % 50)}}};
        tree.insert_segment({.segment = segment, .segment_id = new_id}, bounds);
      } else if (existing != model.end() && random() % 4 == 0) {
        existing->second.is_hidden = !existing->second.is_hidden;
        tree.replace_segment({.segment = existing->second.is_hidden ? nullptr : segment,
                              .segment_id = existing->first});
      } else if (existing != model.end()) {
        tree.erase_segment(existing->first);
        model.erase(existing);
      }
      if (random() % 100 == 0) copies.emplace_back(tree, model);
    }
    for (const auto& [segment_id, unused] : model) tree.erase_segment(segment_id);
    copies.emplace_back(tree, Model());
    for (const auto& [copied_tree, copied_model] : copies) {
      const int64_t min = static_cast<int>(random() % 4000);
      expect_equal_segments(copied_tree, copied_model, {min, min + 200});
    }
  }
}

TEST(SegmentTreeTest, SearchOfClusteredSegmentsTestsFewBounds) {
  SegmentTree tree;
  for (int64_t id = 1; id <= 100'000; ++id) {
    tree.insert_segment({.segment_id = static_cast<SegmentId>(id)}, {{1, {id, id}}});
  }
  int test_count = 0;
  std::vector<SegmentId> segment_ids;
  tree.visit_segments(
      [&](BoundsList bounds) {
        ++test_count;
        return do_ranges_overlap(bounds[0].range, {54'321, 54'321});
      },
      [&](const VisibleSegment& visible, BoundsList) {
        segment_ids.push_back(visible.segment_id);
      });
  EXPECT_EQ(segment_ids, std::vector<SegmentId>{54'321});
  EXPECT_LT(test_count, 100);
}

}  // namespace
}  // namespace mpp
