#include "execution/join/spilled_join.h"

#include "common/hash.h"
#include "common/mutex.h"
#include "execution/join/batch_generator.h"
#include "execution/join/join_prober.h"

namespace mpp {
namespace {

constexpr size_t kMinBufferBytes = size_t{16} << 10;
constexpr size_t kMaxBufferBytes = size_t{4} << 20;
constexpr int kMaxLevel = 5;

struct PartitionPair {
  SpilledRows build;
  SpilledRows probe;
  int level = 0;
  // False if the last split left all the build rows in this partition: they share one key.
  bool can_split = false;
};

// Appends the pairs that can contribute to the result.
void collect_pairs(JoinKind kind, SpilledSide& build, SpilledSide& probe, int level,
                   std::vector<PartitionPair>& pairs) {
  std::vector<PartitionPair> new_pairs;
  size_t build_row_count = 0;
  for (size_t index = 0; index < kSpillPartitionCount; ++index) {
    new_pairs.push_back({build.take_partition(index), probe.take_partition(index), level});
    build_row_count += new_pairs.back().build.row_count;
  }
  for (PartitionPair& pair : new_pairs) {
    const bool has_build_rows = pair.build.row_count > 0;
    const bool has_probe_rows = pair.probe.row_count > 0;
    pair.can_split = level < kMaxLevel && pair.build.row_count < build_row_count;
    if ((has_build_rows && (has_probe_rows || needs_unmatched_build_rows(kind))) ||
        (has_probe_rows && needs_unmatched_probe_rows(kind))) {
      pairs.push_back(std::move(pair));
    }
  }
}

Batch encode_states(std::span<const ProbeState> states) {
  Vector vector = make_flat_vector(TypeId::kInt16, states.size());
  std::ranges::transform(states, vector.get_values<int64_t>(),
                         [](ProbeState state) { return static_cast<int64_t>(state); });
  return {{vector}, vector.row_count};
}

// `file` is null before the first chunk.
std::vector<ProbeState> read_states(SpillFile* file, uint32_t row_count) {
  std::vector<ProbeState> states(row_count, ProbeState::kUnmatched);
  if (Batch batch; file != nullptr && file->read_batch(batch)) {
    const Vector vector = flatten_vector(batch.columns[0]);
    std::ranges::transform(std::span(vector.get_values<int64_t>(), row_count), states.begin(),
                           [](int64_t state) { return static_cast<ProbeState>(state); });
  }
  return states;
}

class SpilledJoin final : public Source {
 public:
  SpilledJoin(const OperatorContext& context, const JoinLayout& layout, SpilledSide& build,
              SpilledSide& probe)
      : context_(context), layout_(layout), build_layout_(layout.build) {
    build_layout_.needs_filter.assign(build_layout_.needs_filter.size(), false);
    collect_pairs(layout.join.kind, build, probe, 0, pairs_);
  }

  // More readers would divide the budget until most partitions needed another split.
  [[nodiscard]] size_t get_max_reader_count() const override { return 4; }
  std::unique_ptr<SourceReader> create_reader() override {
    return std::make_unique<Reader>(join_pairs());
  }

 private:
  struct Reader final : SourceReader {
    explicit Reader(BatchGenerator generator) : generator(std::move(generator)) {}
    ReadResult read(Batch& batch) override {
      return generator.get_next(batch) ? ReadResult::kBatch : ReadResult::kFinished;
    }
    BatchGenerator generator;
  };

  std::optional<PartitionPair> take_pair() {
    const MutexLock lock(mutex_);
    if (pairs_.empty()) return std::nullopt;
    PartitionPair pair = std::move(pairs_.back());
    pairs_.pop_back();
    return pair;
  }

  // The coroutines yield an empty batch after each piece of work that has no output.
  BatchGenerator join_pairs() {
    while (std::optional<PartitionPair> pair = take_pair()) {
      // By probe row, after the build chunks so far.
      std::unique_ptr<SpillFile> states;
      // The output of a single join, for which a later chunk may have a second match.
      std::unique_ptr<SpillFile> held_rows;
      size_t loaded_row_count = 0;
      if (pair->build.file) pair->build.file->rewind();
      for (bool is_last_chunk = false; !is_last_chunk;) {
        MemoryReservation reservation(context_.memory_budget);
        std::vector<Batch> batches;
        for (Batch batch; pair->build.file && pair->build.file->read_batch(batch);) {
          loaded_row_count += batch.row_count;
          const size_t byte_count = JoinTable::estimate_byte_count(batch);
          batches.push_back(std::exchange(batch, {}));
          if (!reservation.resize(reservation.get_byte_count() + byte_count)) break;
          co_yield {};
        }
        is_last_chunk = loaded_row_count == pair->build.row_count;
        const bool is_split = !is_last_chunk && pair->can_split;
        if (is_split) reservation.resize(0);
        BatchGenerator generator =
            is_split ? split_pair(*pair)
                     : join_chunk(*pair, std::move(batches), states, is_last_chunk);
        batches = {};
        for (Batch batch; generator.get_next(batch);) {
          if (layout_.join.kind == JoinKind::kSingle && !is_last_chunk && batch.row_count > 0) {
            if (!held_rows) held_rows = SpillFile::create(context_.spill_directory);
            held_rows->write_batch(std::exchange(batch, {}));
          }
          co_yield std::exchange(batch, {});
        }
        if (is_split) break;
      }
      if (held_rows) held_rows->rewind();
      for (Batch batch; held_rows && held_rows->read_batch(batch);) {
        co_yield std::exchange(batch, {});
      }
    }
  }

  BatchGenerator split_pair(PartitionPair& pair) {
    const int level = pair.level + 1;
    SpilledSide build(context_, build_layout_.key_indexes, level);
    SpilledSide probe(context_, find_column_indexes(layout_.probe_columns, layout_.join.left_keys),
                      level);
    for (const bool is_build : {true, false}) {
      const std::unique_ptr<SpillFile> file = std::move((is_build ? pair.build : pair.probe).file);
      if (!file) continue;
      file->rewind();
      SpilledSide::Writer writer(is_build ? build : probe);
      for (Batch batch; file->read_batch(batch);) {
        writer.write(std::exchange(batch, {}));
        co_yield {};
      }
      writer.flush();
    }
    const MutexLock lock(mutex_);
    collect_pairs(layout_.join.kind, build, probe, level, pairs_);
  }

  BatchGenerator join_chunk(PartitionPair& pair, std::vector<Batch> batches,
                            std::unique_ptr<SpillFile>& states, bool is_last_chunk) {
    JoinTable table(build_layout_, std::move(batches), 1);
    for (auto jobs = table.get_next_jobs(); !jobs.empty(); jobs = table.get_next_jobs()) {
      for (const BuildJob& job : jobs) {
        while (!job()) co_yield {};
      }
    }
    BuildMatches matches(tracks_build_matches(layout_.join.kind) ? table.get_row_count() : 0);
    const auto range_index = RangeIndex::create(layout_, table, context_.evaluation);
    JoinProber prober(layout_, table, range_index.get(), matches, context_.evaluation);
    const bool has_states = (states || !is_last_chunk) && (is_existence_join(layout_.join.kind) ||
                                                           extends_probe_rows(layout_.join.kind));
    const std::unique_ptr<SpillFile> old_states = std::exchange(states, nullptr);
    if (old_states) old_states->rewind();
    if (has_states && !is_last_chunk) states = SpillFile::create(context_.spill_directory);
    if (pair.probe.file) pair.probe.file->rewind();
    for (Batch input; pair.probe.file && pair.probe.file->read_batch(input); input = {}) {
      if (has_states) {
        prober.resume_input(read_states(old_states.get(), input.row_count), is_last_chunk);
      }
      for (bool has_more_output = true; has_more_output;) {
        Batch output;
        has_more_output = prober.transform(input, output) == TransformResult::kHasMoreOutput;
        co_yield std::move(output);
      }
      if (states) states->write_batch(encode_states(prober.get_states()));
    }
    for (size_t begin = 0; begin < matches.size(); begin += kBatchRowCount) {
      co_yield prober.emit_build_rows(begin, std::min(begin + kBatchRowCount, matches.size()));
    }
  }

  const OperatorContext& context_;
  const JoinLayout& layout_;
  BuildLayout build_layout_;
  Mutex mutex_;
  std::vector<PartitionPair> pairs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

void SpilledSide::Writer::write(Batch batch) {
  buffer_.append_batch(std::move(batch));
  const size_t limit_bytes = std::clamp(side_.context_.memory_budget.get_limit_bytes() / 32,
                                        kMinBufferBytes, kMaxBufferBytes);
  if (buffer_.get_byte_count() >= limit_bytes) flush();
}

void SpilledSide::Writer::flush() {
  if (buffer_.get_row_count() == 0) return;
  const Batch rows = buffer_.take_rows();
  const RowPartitions partitions =
      partition_rows(hash_batch(rows, side_.key_indexes_), kSpillPartitionCount,
                     [seed = side_.level_ + 1](uint64_t hash) {
                       return hash_integer(hash + seed) % kSpillPartitionCount;
                     });
  for (size_t index = 0; index < kSpillPartitionCount; ++index) {
    for (std::span<const uint32_t> row_indexes = partitions.get_rows(index);
         !row_indexes.empty();) {
      const size_t count = std::min<size_t>(row_indexes.size(), 2 * kBatchRowCount);
      const Batch batch = select_rows(rows, row_indexes.first(count));
      row_indexes = row_indexes.subspan(count);
      const MutexLock lock(side_.mutexes_[index]);
      auto& [file, row_count] = side_.partitions_[index];
      if (!file) file = SpillFile::create(side_.context_.spill_directory);
      row_count += count;
      side_.context_.counters.spilled_byte_count += file->write_batch(batch);
    }
  }
}

std::shared_ptr<Source> make_spilled_join(const OperatorContext& context, const JoinLayout& layout,
                                          SpilledSide& build, SpilledSide& probe) {
  return std::make_shared<SpilledJoin>(context, layout, build, probe);
}

}  // namespace mpp
