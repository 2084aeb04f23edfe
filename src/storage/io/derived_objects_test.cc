#include "storage/io/derived_objects.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

struct Number : CachedObject {
  explicit Number(int value) : value(value) { charge_bytes(1000); }
  int value;
};

int get_number(const DerivedObjects& objects, std::string_view name, std::string_view version,
               int new_value) {
  return objects
      .get_or_create<Number>(name, version, [&] { return std::make_shared<Number>(new_value); })
      ->value;
}

TEST(DerivedObjectsTest, NewVersionReplacesTheOldOne) {
  const size_t initial_usage = get_segment_cache_usage();
  const DerivedObjects objects(4);
  EXPECT_EQ(get_number(objects, "a", "1", 10), 10);
  EXPECT_EQ(get_number(objects, "a", "1", 11), 10);
  EXPECT_EQ(objects.find_object<Number>("a", "2"), nullptr);
  EXPECT_EQ(get_number(objects, "a", "2", 12), 12);
  EXPECT_EQ(objects.find_object<Number>("a", "1"), nullptr);
  EXPECT_EQ(get_segment_cache_usage(), initial_usage + 1000);
}

TEST(DerivedObjectsTest, FurtherNameReplacesTheLeastRecentlyUsed) {
  const DerivedObjects objects(2);
  get_number(objects, "a", "", 1);
  get_number(objects, "b", "", 2);
  EXPECT_NE(objects.find_object<Number>("a", ""), nullptr);
  get_number(objects, "c", "", 3);
  EXPECT_NE(objects.find_object<Number>("a", ""), nullptr);
  EXPECT_EQ(objects.find_object<Number>("b", ""), nullptr);
}

TEST(DerivedObjectsTest, EvictedObjectIsCreatedAgain) {
  const DerivedObjects objects(2);
  get_number(objects, "a", "", 1);
  const size_t capacity = get_segment_cache_capacity();
  set_segment_cache_capacity(0);
  set_segment_cache_capacity(capacity);
  EXPECT_EQ(objects.find_object<Number>("a", ""), nullptr);
  EXPECT_EQ(get_number(objects, "a", "", 2), 2);
}

}  // namespace
}  // namespace mpp
