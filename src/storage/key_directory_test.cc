#include "storage/key_directory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "common/hash.h"
#include "storage/key_hash_table.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

class KeyDirectoryTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directory(path_); }
  void TearDown() override { fs::remove_all(path_); }

  void add_segment(uint32_t row_count, const std::function<int64_t()>& draw_key) {
    Vector keys = make_flat_vector(TypeId::kInt64, row_count);
    std::generate_n(keys.get_values<int64_t>(), row_count, draw_key);
    const ColumnNumber numbers[] = {1};
    const ColumnBounds bounds = compute_column_bounds(1, keys);
    ++last_id_;
    inputs_.push_back({last_id_,
                       Segment::from_bytes(encode_segment(numbers, {{keys}, row_count}, {})),
                       row_count, bounds, 1000 + last_id_});
    tree_.insert_segment({.segment_id = last_id_, .row_count = row_count}, {bounds});
  }

  void build_directory(std::vector<std::shared_ptr<const KeyHashTable>> recovered_tables = {}) {
    directories_ = {std::make_shared<KeyDirectory>(
        KeyDirectoryOwner{.columns = columns_}, inputs_,
        KeyDirectory::BuildOptions{directories_.empty() ? nullptr : directories_[0].get(),
                                   std::move(recovered_tables),
                                   [this](uint64_t) { return allocate_path(); }})};
  }

  // Looks up some keys of each segment. Returns the number of other segments among the candidates.
  size_t check_lookups() {
    size_t other_count = 0;
    for (const KeyDirectory::Input& input : inputs_) {
      const uint32_t positions[] = {0, static_cast<uint32_t>(random_() % input.row_count)};
      const Vector keys = flatten_vector(input.segment->read_rows(columns_[0], positions));
      uint64_t hashes[2];
      hash_keys({&keys, 1}, hashes);
      const auto candidates =
          select_key_candidates(tree_, &directories_, columns_, {keys, hashes}, uncovered_);
      const auto own = std::ranges::find(candidates, input.segment_id, &KeyCandidate::segment_id);
      EXPECT_TRUE(own != candidates.end() && own->key_rows.size() != 1);
      other_count += candidates.size() - 1;
    }
    return other_count;
  }

  fs::path allocate_path() { return path_ / std::to_string(++file_count_); }
  [[nodiscard]] std::vector<fs::path> list_files() const {
    return {fs::directory_iterator(path_), fs::directory_iterator()};
  }

  const fs::path path_ = fmt::format("{}keys_{}", testing::TempDir(), getpid());
  const std::vector<ColumnSchema> columns_ = {{1}};
  std::mt19937_64 random_{1};
  SegmentId last_id_ = 0;
  int file_count_ = 0;
  std::vector<KeyDirectory::Input> inputs_;
  SegmentTree tree_;
  KeyDirectories directories_;
  UncoveredSearches uncovered_;
};

TEST_F(KeyDirectoryTest, FindsRandomKeysWhileSegmentsComeAndGo) {
  for (int step = 0; step < 150; ++step) {
    add_segment(1 + random_() % 6000, std::ref(random_));
    if (step > 3 && random_() % 4 == 0) {
      const auto input = inputs_.begin() + static_cast<ptrdiff_t>(random_() % inputs_.size());
      tree_.erase_segment(input->segment_id);
      inputs_.erase(input);
    }
    if (random_() % 3 == 0) build_directory();
    check_lookups();
  }
}

TEST_F(KeyDirectoryTest, RecoversItsFilesAndSurvivesTheirDamage) {
  for (int index = 0; index < 40; ++index) add_segment(2000, std::ref(random_));
  build_directory();
  const fs::path copy = allocate_path();
  fs::copy_file(list_files().at(0), copy);
  directories_.clear();
  build_directory({std::make_shared<KeyHashTable>(copy)});
  EXPECT_EQ(list_files(), std::vector{copy});
  EXPECT_EQ(check_lookups(), 0);
  EXPECT_EQ(uncovered_.search_count, 0);

  std::fstream(copy) << "damage";
  set_segment_cache_capacity(0);
  set_segment_cache_capacity(size_t{256} << 20);
  check_lookups();
  EXPECT_GT(uncovered_.search_count, 0);
  build_directory();
  EXPECT_EQ(check_lookups(), 0);
  EXPECT_FALSE(fs::exists(copy));
}

TEST_F(KeyDirectoryTest, KeysBeyondAllBoundsReadNoHashTable) {
  for (int index = 0; index < 40; ++index) add_segment(2000, [&] { return random_() >> 8; });
  build_directory();
  set_segment_cache_capacity(0);
  set_segment_cache_capacity(size_t{256} << 20);
  const size_t initial_usage = get_segment_cache_usage();
  const Vector keys = make_flat_vector(TypeId::kInt64, 2);
  std::iota(keys.get_values<int64_t>(), keys.get_values<int64_t>() + 2, int64_t{1} << 60);
  uint64_t hashes[2];
  hash_keys({&keys, 1}, hashes);
  EXPECT_TRUE(
      select_key_candidates(tree_, &directories_, columns_, {keys, hashes}, uncovered_).empty());
  EXPECT_EQ(get_segment_cache_usage(), initial_usage);
}

TEST_F(KeyDirectoryTest, WideSegmentsDoNotGetDisjointOnesHashed) {
  int64_t next_key = 0;
  for (int index = 0; index < 100; ++index) add_segment(2000, [&] { return next_key += 2; });
  for (int index = 0; index < 10; ++index) {
    add_segment(600, [&] { return static_cast<int64_t>(random_() % next_key | 1); });
  }
  build_directory();
  EXPECT_LT(check_lookups(), 30);
  // A hash table of all rows would be large enough for a file.
  EXPECT_TRUE(list_files().empty());
}

}  // namespace
}  // namespace mpp
