#include "engine/replication/row_attribution.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "engine/control/shard_allocation.h"
#include "engine/control/split_history.h"

namespace mpp {
namespace {

constexpr StorageId kStorageId = 1;
constexpr ColumnNumber kKeyColumn = 1;

// The key identifies a row across histories.
std::multiset<RowId> list_keys(const TableImage& table) {
  std::multiset<RowId> keys;
  for (const SegmentImage& segment : table.segments) {
    const Vector column = flatten_vector(
        segment.stored->segment->read_column({kKeyColumn, get_hidden_column(kRowIdColumn).type}));
    keys.insert(column.get_values<RowId>(), column.get_values<RowId>() + column.row_count);
  }
  return keys;
}

// Splits one table without a record, by rules that a seed chooses.
class SplitScenario {
 public:
  explicit SplitScenario(uint32_t seed) : generator_(seed) {}

  bool draw_flag(uint32_t inverse_probability) { return generator_() % inverse_probability == 0; }

  TableImage make_table(RowId first_key, bool is_small) {
    TableImage table{{.table_id = {.storage_id = kStorageId}}};
    for (uint32_t count = 1 + generator_() % 3; count > 0; --count) {
      std::vector<RowId> keys(is_small ? 1 + generator_() % 40 : 12000);
      std::iota(keys.begin(), keys.end(), first_key + table.record.next_row_id);
      NumberedRows rows{.batch = {.row_count = static_cast<uint32_t>(keys.size())}};
      rows.add_column(kKeyColumn, make_row_id_vector(keys));
      assign_row_ids(rows, table.record.next_row_id);
      table.record.next_row_id += keys.size();
      table.segments.push_back(
          {builder_.build_segment(kStorageId, rows, {.distribution_columns = {kKeyColumn}}),
           RowVersions(keys.size())});
    }
    return table;
  }

  // As VACUUM does after DROP COLUMN.
  static void clear_distribution_columns(TableImage& table) {
    for (SegmentImage& segment : table.segments) {
      auto stored =
          std::make_shared<StoredSegment>(segment.stored->metadata, segment.stored->segment);
      stored->metadata.design.distribution_columns.clear();
      segment.stored = std::move(stored);
    }
  }

  // Removes the rows that `get_positions` omits for each segment index.
  TableImage select_rows(const TableImage& table,
                         absl::FunctionRef<PositionSet(size_t)> get_positions) {
    TableImage result{table.record};
    for (size_t index = 0; index < table.segments.size(); ++index) {
      const PositionSet set = get_positions(index);
      const std::vector<uint32_t> positions(set.begin(), set.end());
      if (positions.empty()) continue;
      const StoredSegment& stored = *table.segments[index].stored;
      result.segments.push_back(
          {builder_.build_segment(kStorageId, read_stored_rows(stored, positions),
                                  stored.metadata.design),
           RowVersions(positions.size())});
    }
    return result;
  }

  void split_shard(ShardId shard_id, const TableImage& table, int depth) {
    if (depth == 0) {
      shards[shard_id] = table;
      return;
    }
    if (draw_flag(2)) allocate_parts(shard_id, 2);
    SplitReplica request{{shard_id}, allocate_parts(shard_id, 2 + generator_() % 3)};
    if (draw_flag(3)) request.round_robin_storage_ids = {kStorageId};
    const SplitImages result = split_image(
        {.tables = {table}}, request, builder_,
        [](const std::string&, auto make_parts) { return make_parts(); }, [](uint64_t) {});
    for (size_t index = 0; index < request.parts.size(); ++index)
      split_shard(request.parts[index].replica.shard_id, result.images[index].tables[0], depth - 1);
  }

  TableImage recover_shard(ShardId shard_id, const TableImage& source,
                           const std::set<ShardId>& fenced_ids) {
    const RecoverReplica request{.replica = {shard_id},
                                 .splits = list_splits(layout_, {0, 1}, shard_id),
                                 .possible_splits = list_possible_splits(layout_, 0, shard_id),
                                 .ambiguous_storage_ids = {kStorageId}};
    RowAttribution attribution(source, request);
    for (const auto& [sibling_id, table] : shards) {
      for (const SegmentImage& segment : table.segments) {
        attribution.add_sibling_design(segment.stored->metadata.design);
        attribution.add_sibling_rows(*segment.stored, !fenced_ids.contains(sibling_id));
      }
    }
    const std::vector<PositionSet> positions = attribution.select_rows();
    return select_rows(source, [&](size_t index) { return positions[index]; });
  }

  std::map<ShardId, TableImage> shards;

 private:
  std::vector<SplitPart> allocate_parts(ShardId shard_id, size_t part_count) {
    std::vector<BucketRange>& ranges = layout_.bucket_ranges;
    std::vector<SplitPart> parts;
    for (const BucketRange range : divide_buckets(ranges[shard_id], part_count)) {
      const auto part_id = static_cast<ShardId>(std::ranges::find(ranges, range) - ranges.begin());
      if (part_id == ranges.size()) ranges.push_back(range);
      parts.push_back({{part_id}, range});
    }
    return parts;
  }

  std::mt19937 generator_;
  ClusterLayout layout_{.bucket_ranges = {{0, kBucketCount}}};
  SegmentFiles files_{{.directory = testing::TempDir()}};
  SegmentBuilder builder_{files_, UINT32_MAX};
};

TEST(RowAttributionTest, LosesAndDuplicatesNoRow) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SplitScenario scenario(seed);
    TableImage source = scenario.make_table(0, !scenario.draw_flag(6));
    scenario.split_shard(0, source, scenario.draw_flag(2) ? 1 : 2);
    if (scenario.draw_flag(3)) SplitScenario::clear_distribution_columns(source);
    const bool is_vacuumed = scenario.draw_flag(2);
    std::multiset<RowId> expected_keys;
    std::vector<ShardId> lost_ids;
    std::set<ShardId> fenced_ids;
    for (auto& [shard_id, table] : scenario.shards) {
      if (is_vacuumed) SplitScenario::clear_distribution_columns(table);
      if (scenario.draw_flag(4)) table.segments.clear();
      // A shard that was recovered without a source has other rows with the same row ids.
      if (scenario.draw_flag(8)) {
        table = scenario.make_table(RowId{shard_id} << 20, true);
        fenced_ids.insert(shard_id);
        expected_keys.merge(list_keys(table));
        continue;
      }
      expected_keys.merge(list_keys(table));
      if (scenario.draw_flag(3)) lost_ids.push_back(shard_id);
    }
    for (const ShardId shard_id : lost_ids) scenario.shards.erase(shard_id);
    for (const ShardId shard_id : lost_ids) {
      scenario.shards[shard_id] = scenario.recover_shard(shard_id, source, fenced_ids);
      fenced_ids.insert(shard_id);
    }
    std::multiset<RowId> keys;
    for (const auto& [shard_id, table] : scenario.shards) keys.merge(list_keys(table));
    EXPECT_TRUE(std::ranges::includes(keys, expected_keys));
    EXPECT_EQ(std::ranges::adjacent_find(keys), keys.end());
  }
}

TEST(RowAttributionTest, RestoresNoRowThatASiblingHasDeleted) {
  for (uint32_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    SplitScenario scenario(seed);
    const TableImage source = scenario.make_table(0, false);
    scenario.split_shard(0, source, 1);
    const auto lost = scenario.shards.extract(scenario.shards.begin());
    for (auto& [shard_id, table] : scenario.shards) {
      table = scenario.select_rows(table, [&](size_t index) {
        return make_position_range(table.segments[index].stored->metadata.row_count / 2);
      });
    }
    EXPECT_TRUE(list_keys(scenario.recover_shard(lost.key(), source, {})) ==
                list_keys(lost.mapped()));
  }
}

}  // namespace
}  // namespace mpp
