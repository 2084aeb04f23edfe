#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "execution/containers/code_cache.h"
#include "execution/join/join_layout.h"
#include "execution/join/join_table.h"
#include "execution/join/range_index.h"
#include "execution/operators/row_filter.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// One flag per build row, if tracks_build_matches(): whether it matched. Shared by all probers.
using BuildMatches = std::vector<std::atomic<bool>>;

// What is known about a probe row. Unknown is the NULL result of IN.
enum class ProbeState : uint8_t { kUnmatched, kMatched, kUnknown };

// Joins probe batches with one table. An output batch has at most kBatchRowCount rows more than its
// input. The constructor's arguments outlive it; `range_index` may be null. If the table has a
// filter, all input rows have passed it.
class JoinProber final : public Transform {
 public:
  JoinProber(const JoinLayout& layout, const JoinTable& table, const RangeIndex* range_index,
             BuildMatches& build_matches, const EvaluationContext& context);

  TransformResult transform(Batch& input, Batch& output) override;
  [[nodiscard]] bool accepts_copied_input() const override { return true; }

  // For a build side that is joined chunk by chunk, call this before each input batch with its
  // states after the earlier chunks. Rows that depend on all chunks are emitted with the last one.
  void resume_input(std::vector<ProbeState> states, bool is_last_chunk);
  [[nodiscard]] const std::vector<ProbeState>& get_states() const { return states_; }

  // Returns the output for the build rows [begin, end). Precondition: all probers have finished.
  [[nodiscard]] Batch emit_build_rows(uint32_t begin, uint32_t end) const;

 private:
  // Assembles batches from probe rows and build rows.
  struct Projection {
    Projection(const JoinLayout& layout, std::span<const ColumnId> columns);

    std::vector<ColumnId> probe_columns;
    ColumnSelector probe_selector;
    std::vector<size_t> build_indexes;
    // Sees the probe columns, the build columns and the mark, in that order.
    ColumnSelector result_selector;
  };

  [[nodiscard]] Batch combine_rows(const Projection& projection, Batch probe_rows,
                                   const std::shared_ptr<uint32_t[]>& build_rows) const;
  Batch take_probe_rows(Batch& input, std::span<const uint32_t> row_indexes) const;
  std::shared_ptr<uint32_t[]> find_first_rows(const Batch& input, JoinTable::IndexKind index_kind);
  Batch join_unique_rows(Batch& input);
  Batch join_filtered_rows(Batch& input) const;
  void mark_build_rows(const Batch& input);
  void start_pass(const Batch& input);
  Batch join_next_pairs(const Batch& input);
  void record_matches(std::span<const uint32_t> probe_rows, const uint32_t* build_rows);
  Batch emit_by_state(Batch& input);
  Batch emit_single_matches(Batch& input);
  [[nodiscard]] JoinTable::IndexKind get_pass_index_kind() const;
  [[nodiscard]] ProbeState get_pass_result() const {
    return pass_count_ == 1 ? ProbeState::kMatched : ProbeState::kUnknown;
  }

  const JoinLayout& layout_;
  const JoinKind kind_;
  const JoinTable& table_;
  BuildMatches& build_matches_;
  const std::vector<size_t> key_indexes_;
  std::optional<size_t> in_column_index_;
  const Projection output_projection_;
  std::optional<Projection> condition_projection_;
  std::optional<RowFilter> condition_filter_;
  std::optional<RangeIndex::Cursor> range_cursor_;

  // The first build row of each entry of the probe key's dictionary.
  CodeCache rows_by_code_;

  // The state of the current input batch.
  bool is_resumed_ = false;
  bool is_last_chunk_ = true;
  size_t pass_count_ = 0;
  std::vector<ProbeState> states_;
  // For kSingle: the build row of each probe row, or kNoRow.
  std::vector<uint32_t> single_matches_;
  // Probe rows that have more candidates, each with its next one: a build row, or a position of
  // the range index if there is one.
  std::vector<uint32_t> active_probe_rows_;
  std::vector<uint32_t> active_build_rows_;
  std::vector<uint32_t> selected_rows_;
};

}  // namespace mpp
