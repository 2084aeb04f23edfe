#pragma once

// Runs one operator without a pipeline, for unit tests.

#include <gtest/gtest.h>
#include <unistd.h>

#include <string>
#include <vector>

#include "common/serialization.h"
#include "execution/operator.h"

namespace mpp {

struct OperatorFixture {
  explicit OperatorFixture(size_t memory_limit_bytes = size_t{1} << 30)
      : memory_budget(memory_limit_bytes) {}
  ~OperatorFixture() { std::filesystem::remove_all(spill_directory); }

  OperatorContext get_context() {
    return {plan,     plan.root, evaluation, memory_budget, unlimited_spill_directory,
            counters, kNodeIndex};
  }

  static constexpr NodeIndex kNodeIndex = 3;
  QueryPlan plan;
  EvaluationContext evaluation;
  MemoryBudget memory_budget;
  std::filesystem::path spill_directory = fmt::format("{}spill_{}", testing::TempDir(), getpid());
  SpillDirectory unlimited_spill_directory = spill_directory;
  OperatorCounters counters;
};

// Returns the non-empty batches of `reader_count` readers that take turns.
inline std::vector<Batch> read_all_batches(Source& source, size_t reader_count = 1) {
  std::vector<std::unique_ptr<SourceReader>> readers(reader_count);
  for (auto& reader : readers) reader = source.create_reader();
  std::vector<Batch> batches;
  while (!readers.empty()) {
    std::erase_if(readers, [&](const std::unique_ptr<SourceReader>& reader) {
      Batch batch;
      if (reader->read(batch) == ReadResult::kFinished) return true;
      if (batch.row_count > 0) batches.push_back(std::move(batch));
      return false;
    });
  }
  return batches;
}

// Two rows serialize equally if their values are identical, including display scales.
inline std::vector<std::string> serialize_rows(std::span<const Batch> batches) {
  std::vector<std::string> rows;
  for (const Batch& batch : batches) {
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      ByteWriter writer(rows.emplace_back());
      for (const Vector& column : batch.columns) writer.write(column.get_value(row));
    }
  }
  return rows;
}

}  // namespace mpp
