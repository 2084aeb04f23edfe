#include "execution/containers/batch_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace mpp {
namespace {

constexpr uint32_t kEntryCount = 20000;
constexpr uint32_t kSegmentCount = 20;
constexpr uint32_t kRowsPerBatch = 300;

std::string get_entry(uint32_t segment_index, uint32_t code) {
  return std::to_string(segment_index * kEntryCount + code);
}

std::shared_ptr<const Vector> make_dictionary(uint32_t segment_index) {
  VectorBuilder builder(TypeId::kText);
  for (uint32_t code = 0; code < kEntryCount; ++code) {
    builder.append_string(get_entry(segment_index, code));
  }
  return std::make_shared<Vector>(builder.finish());
}

Batch make_batch(std::shared_ptr<const Vector> dictionary) {
  const std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(kRowsPerBatch);
  std::iota(codes.get(), codes.get() + kRowsPerBatch, 0);
  return {{make_dictionary_vector(std::move(dictionary), codes, kRowsPerBatch)}, kRowsPerBatch};
}

TEST(BatchBufferTest, ReleasesLargeDictionariesOfWhichFewRowsAreBuffered) {
  BatchBuffer buffer;
  std::vector<std::weak_ptr<const Vector>> dictionaries;
  for (uint32_t segment_index = 0; segment_index < kSegmentCount; ++segment_index) {
    const std::shared_ptr<const Vector> dictionary = make_dictionary(segment_index);
    dictionaries.push_back(dictionary);
    buffer.append_batch(make_batch(dictionary));
  }
  const auto is_retained = [](const auto& dictionary) { return !dictionary.expired(); };
  EXPECT_LE(std::ranges::count_if(dictionaries, is_retained), 4);

  const Batch rows = buffer.take_rows();
  ASSERT_EQ(rows.row_count, kSegmentCount * kRowsPerBatch);
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    ASSERT_EQ(std::get<std::string>(rows.columns[0].get_value(row)),
              get_entry(row / kRowsPerBatch, row % kRowsPerBatch));
  }
}

TEST(BatchDetacherTest, CopiesNothingIfEachDictionaryServesManyRows) {
  BatchDetacher detacher;
  for (uint32_t segment_index = 0; segment_index < kSegmentCount; ++segment_index) {
    const std::shared_ptr<const Vector> dictionary = make_dictionary(segment_index);
    for (uint32_t row_count = 0; row_count < kEntryCount / 4; row_count += kRowsPerBatch) {
      ASSERT_EQ(detacher.detach_batch(make_batch(dictionary)).columns[0].dictionary, dictionary);
    }
  }
}

}  // namespace
}  // namespace mpp
