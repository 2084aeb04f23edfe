#include "common/table_key.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>

namespace mpp {
namespace {

TEST(TableKeyTest, KeysAreEqualExactlyIfStringsAre) {
  std::mt19937 generator(1);
  std::map<Int128, std::string> strings_by_key;
  for (int round = 0; round < 20'000; ++round) {
    // Most strings differ from others only in their length or in one byte.
    std::string text(generator() % 20, "\0a\xFF"[generator() % 3]);
    if (!text.empty()) text[generator() % text.size()] = "\0\x01\x0F\x10\xFF"[generator() % 5];
    const std::string copy = text + "tail";
    ASSERT_TRUE(make_table_key(text) == make_table_key({copy.data(), text.size()}));
    ASSERT_EQ(strings_by_key.try_emplace(make_table_key(text), text).first->second, text);
  }
}

}  // namespace
}  // namespace mpp
