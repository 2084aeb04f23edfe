#include "storage/locator_dictionary.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace mpp {
namespace {

TEST(LocatorDictionaryTest, CodesOfAllMagnitudesAreStableAndReversible) {
  std::mt19937_64 generator(1);
  LocatorDictionary dictionary;
  std::map<int64_t, int64_t> codes;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto row_id = static_cast<RowId>(generator() >> (63 - iteration % kRowIdBits));
    const int64_t locator = make_row_locator(generator() % (kInvalidShardId + 1), row_id);
    codes[locator] = dictionary.encode_locator(locator);
  }
  for (const auto& [locator, code] : codes) {
    EXPECT_EQ(code >> LocatorDictionary::kCodeBits, 0);
    EXPECT_LT(code >> LocatorDictionary::kOffsetBits, LocatorDictionary::count_blocks(locator));
    EXPECT_EQ(dictionary.encode_locator(locator), code);
    EXPECT_EQ(dictionary.decode_locator(code), locator);
  }
}

TEST(LocatorDictionaryTest, CodeOfSmallRowIdIsValidInEveryDictionary) {
  const int64_t locator = make_row_locator(kReplicatedShardId, (RowId{1} << 33) - 1);
  EXPECT_EQ(LocatorDictionary().decode_locator(LocatorDictionary().encode_locator(locator)),
            locator);
  const int64_t foreign_code = LocatorDictionary().encode_locator(locator + (RowId{1} << 43));
  EXPECT_EQ(get_locator_row_id(LocatorDictionary().decode_locator(foreign_code)), kInvalidRowId);
}

TEST(LocatorDictionaryTest, CodesAreValidInEveryDictionaryUpToTheDocumentedRowIds) {
  for (ShardId shard_id = 0; shard_id <= kReplicatedShardId; ++shard_id) {
    const int64_t locator = make_row_locator(shard_id, RowId{1} << (shard_id < 1024 ? 33 : 30));
    EXPECT_EQ(LocatorDictionary().decode_locator(LocatorDictionary().encode_locator(locator)),
              locator);
  }
}

TEST(LocatorDictionaryTest, BlocksAreDenseForEveryShardCount) {
  constexpr int64_t kRowCount = 1'000'000;
  for (ShardId shard_id = 3; shard_id < kReplicatedShardId; ++shard_id) {
    const int64_t locator = make_row_locator(shard_id, kRowCount);
    EXPECT_LE(LocatorDictionary::count_blocks(locator) * 2000, kRowCount * (shard_id + 1));
    EXPECT_EQ(LocatorDictionary().decode_locator(LocatorDictionary().encode_locator(locator)),
              locator);
  }
}

}  // namespace
}  // namespace mpp
