#include "common/serialization.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

using namespace std::string_view_literals;

struct OldEntry {
  uint16_t id = 0;
};

struct NewEntry {
  uint16_t id = 0;
  uint8_t copy_count = 3;
  double weight = 0;

  bool operator==(const NewEntry&) const = default;
};

struct EntryHolder {
  NewEntry entry{.copy_count = 9};
};

TEST(SerializationTest, MissingTrailingFieldsTakeTheirDefaults) {
  const std::string bytes = serialize(std::vector<OldEntry>{{1}, {0}, {2}});
  const std::vector<NewEntry> expected = {{1}, {0}, {2}};
  EXPECT_EQ(deserialize<std::vector<NewEntry>>(bytes), expected);
  EXPECT_EQ(serialize(expected), bytes);
}

TEST(SerializationTest, UnknownFieldIsRefusedOnceItIsSet) {
  // The unknown byte would otherwise be read as the second element.
  ByteReader reader("\2\1\0\0"sv);
  EXPECT_THROW((reader.read<std::pair<OldEntry, OldEntry>>()), Error);
  EXPECT_EQ(serialize(NewEntry{1, 0}), "\2\1\0\0"sv);
}

TEST(SerializationTest, OmittedFieldIgnoresTheInitializerOfTheEnclosingStruct) {
  EXPECT_EQ(deserialize<EntryHolder>(serialize(EntryHolder{NewEntry{}})).entry.copy_count, 3);
  EXPECT_EQ(deserialize<EntryHolder>(serialize(EntryHolder{})).entry.copy_count, 9);
}

TEST(SerializationTest, NegativeZeroIsNotOmitted) {
  EXPECT_TRUE(std::signbit(deserialize<NewEntry>(serialize(NewEntry{.weight = -0.0})).weight));
}

TEST(SerializationTest, PositionalFormatCoversOnlyTheListedFields) {
  constexpr PositionalFormat<FirstFields<NewEntry, 1>> kFormat;
  EXPECT_EQ(serialize(NewEntry{1, 2, 3}, kFormat), "\1\0"sv);
  EXPECT_EQ(deserialize<NewEntry>("\1\0"sv, sqlstate::kDataCorrupted, kFormat), NewEntry{1});
}

TEST(SerializationTest, EveryTruncationIsRefused) {
  const std::string bytes = serialize(NewEntry{1, 2, 3});
  for (size_t byte_count = 0; byte_count < bytes.size(); ++byte_count)
    EXPECT_THROW(deserialize<NewEntry>(bytes.substr(0, byte_count)), Error);
}

}  // namespace
}  // namespace mpp
