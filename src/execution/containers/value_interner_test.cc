#include "execution/containers/value_interner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace mpp {
namespace {

TEST(ValueInternerTest, NumbersShortAndLongStringsInOrderOfAppearance) {
  std::mt19937 random(1);
  for (const uint32_t value_count : {5, 300, 20'000}) {
    const auto interner = ValueInterner::create(PhysicalType::kString);
    std::map<Value, uint32_t> expected_ids;
    for (int batch_index = 0; batch_index < 30; ++batch_index) {
      std::vector<Value> values(1 + random() % 2000);
      for (Value& value : values) {
        const uint32_t number = random() % value_count;
        if (number == 0) continue;
        value = number == 1 ? "" : std::string(number % 20, 'x') + std::to_string(number);
      }
      std::vector<uint32_t> ids(values.size());
      interner->intern_values(make_vector(TypeId::kText, values), ids.data());
      for (size_t row = 0; row < values.size(); ++row) {
        ASSERT_EQ(ids[row],
                  expected_ids.try_emplace(values[row], expected_ids.size()).first->second);
      }
    }
    const Vector entries = interner->get_values(TypeId::kText);
    for (const auto& [value, id] : expected_ids) ASSERT_TRUE(entries.get_value(id) == value);
  }
}

}  // namespace
}  // namespace mpp
