#include "engine/change_log/log_cache.h"

#include <absl/container/flat_hash_map.h>

#include "common/error.h"

namespace mpp {
namespace {

// A scan pays for each segment, and a merge for each row.
constexpr uint32_t kMinChunkRowCount = 128;
constexpr uint32_t kMaxMergedRowCount = 16384;
constexpr uint32_t kChunkGrowthFactor = 2;
// The three vectors of a Part, and the sequence of an entry with one row.
constexpr size_t kIndexBytesPerRow = 48;

bool is_selected(const LogSelection& selection, uint64_t sequence) {
  const auto range = std::ranges::upper_bound(selection.ranges, sequence, {}, &SequenceRange::end);
  return range != selection.ranges.end() && range->contains(sequence);
}

void add_segment(ShardSnapshot& shard, std::shared_ptr<const Segment> segment,
                 roaring::Roaring positions) {
  if (positions.isEmpty()) return;
  const uint32_t row_count = segment->get_row_count();
  positions.flip(0, row_count);
  shard.segments.insert_segment(
      {.segment = std::move(segment),
       .deleted_positions =
           positions.isEmpty() ? nullptr : std::make_shared<roaring::Roaring>(std::move(positions)),
       .shard_id = kInvalidShardId,
       .segment_id = shard.segments.get_last_id() + 1,
       .row_count = row_count},
      {});
}

}  // namespace

// Finds the selected rows of several parts, without the versions that are inserted and deleted.
class LogCache::Netting {
 public:
  void add_part(const Part& part, const LogSelection& selection) {
    SelectedRows& rows = parts_.emplace_back(&part);
    const int64_t* sequences = part.sequences.get_values<int64_t>();
    const int64_t* tags = part.change_tags.get_values<int64_t>();
    bool is_entry_selected = false;
    for (uint32_t position = 0; position < part.sequences.row_count; ++position) {
      if (position == 0 || sequences[position] != sequences[position - 1])
        is_entry_selected = is_selected(selection, sequences[position]);
      if (is_entry_selected)
        (tags[position] < 0 ? rows.deleted : rows.inserted).push_back(position);
    }
    row_count_ += rows.deleted.size() + rows.inserted.size();
  }

  // Includes the rows that cancel.
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

  std::shared_ptr<const TableSnapshot> make_snapshot() {
    // By the locator of each deleted row.
    absl::flat_hash_map<int64_t, bool> is_canceled;
    for (const SelectedRows& rows : parts_) {
      for (const uint32_t position : rows.deleted) is_canceled[rows.get_locator(position)] = false;
    }
    ShardSnapshot inserted_rows;
    for (SelectedRows& rows : parts_) {
      std::erase_if(rows.inserted, [&](uint32_t position) {
        const auto deletion = is_canceled.find(rows.get_locator(position));
        if (deletion != is_canceled.end()) deletion->second = true;
        return deletion != is_canceled.end();
      });
      add_segment(inserted_rows, rows.part->segment, {rows.inserted.size(), rows.inserted.data()});
    }
    ShardSnapshot deleted_rows{.change_sign = -1};
    for (SelectedRows& rows : parts_) {
      std::erase_if(rows.deleted,
                    [&](uint32_t position) { return is_canceled[rows.get_locator(position)]; });
      add_segment(deleted_rows, rows.part->segment, {rows.deleted.size(), rows.deleted.data()});
    }
    return std::make_shared<TableSnapshot>(
        std::vector{std::move(deleted_rows), std::move(inserted_rows)});
  }

 private:
  struct SelectedRows {
    [[nodiscard]] int64_t get_locator(uint32_t position) const {
      const int64_t tag = part->change_tags.get_values<int64_t>()[position];
      return make_row_locator(static_cast<ShardId>(tag < 0 ? ~tag : tag),
                              part->row_ids.get_values<int64_t>()[position]);
    }

    const Part* part = nullptr;
    std::vector<uint32_t> inserted;
    std::vector<uint32_t> deleted;
  };

  std::vector<SelectedRows> parts_;
  uint64_t row_count_ = 0;
};

void LogCache::add_entries(DeliverLogEntries delivery) {
  const MutexLock lock(inbox_mutex_);
  inbox_.push_back(std::move(delivery));
}

void LogCache::store_entries(const DeliverLogEntries& delivery) {
  Stream& stream = streams_[delivery.stream_id];
  ChangedRows rows;
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, bytes] : delivery.entries) {
    if (stream.sequences.contains(sequence)) continue;
    sequences.push_back(sequence);
    for (auto& [layout, batch] : ChangedRows::decode(bytes)) {
      batch.columns.push_back(
          make_constant_vector(TypeId::kInt64, static_cast<int64_t>(sequence), batch.row_count));
      rows.append_rows(layout, batch);
    }
    if (rows.get_row_count() >= kMaxMergedRowCount)
      add_chunk(stream, rows, std::exchange(sequences, {}));
  }
  if (!sequences.empty()) add_chunk(stream, rows, std::move(sequences));
}

void LogCache::add_chunk(Stream& stream, ChangedRows& rows, std::vector<uint64_t> sequences) {
  stream.sequences.reserve(stream.sequences.size() + sequences.size());
  const size_t new_sequence_count = sequences.size();
  auto first_merged = stream.chunks.end();
  for (; first_merged != stream.chunks.begin(); --first_merged) {
    const Chunk& previous = first_merged[-1];
    if (previous.row_count >
            std::max(kMinChunkRowCount, kChunkGrowthFactor * rows.get_row_count()) ||
        previous.row_count + rows.get_row_count() > kMaxMergedRowCount) {
      break;
    }
    sequences.insert(sequences.end(), previous.sequences.begin(), previous.sequences.end());
    for (const Part& part : previous.parts) {
      Batch batch{.row_count = part.segment->get_row_count()};
      for (const auto& [number, type_id] : part.layout)
        batch.columns.push_back(part.segment->read_column({number, {type_id}}));
      batch.columns.insert(batch.columns.end(), {part.change_tags, part.sequences});
      rows.append_rows(part.layout, batch);
    }
  }
  const auto [min_sequence, max_sequence] = std::ranges::minmax(sequences);
  Chunk chunk{.sequences = std::move(sequences),
              .bounds = {min_sequence, max_sequence + 1},
              .row_count = rows.get_row_count(),
              .byte_count = rows.get_row_count() * kIndexBytesPerRow,
              .use_number = capture_count_};
  for (auto& [layout, batch] : rows.finish()) {
    Part& part = chunk.parts.emplace_back(layout, nullptr, batch.columns.front(),
                                          batch.columns[layout.size()], batch.columns.back());
    batch.columns.resize(layout.size());
    const auto numbers = std::views::keys(layout);
    const std::string bytes =
        encode_segment(std::vector(numbers.begin(), numbers.end()), batch, {});
    part.segment = Segment::from_bytes(bytes);
    chunk.byte_count += bytes.size();
  }
  for (const Chunk& merged : std::span(first_merged, stream.chunks.end()))
    byte_count_ -= merged.byte_count;
  stream.chunks.erase(first_merged, stream.chunks.end());
  const Chunk& added = stream.chunks.emplace_back(std::move(chunk));
  byte_count_ += added.byte_count;
  for (const uint64_t sequence : std::span(added.sequences).first(new_sequence_count))
    stream.sequences.insert(sequence);
}

void LogCache::evict_chunks() {
  while (byte_count_ > capacity_bytes_) {
    Stream* oldest_stream = nullptr;
    std::vector<Chunk>::iterator oldest;
    for (auto& [stream_id, stream] : streams_) {
      const auto chunk = std::ranges::min_element(stream.chunks, {}, &Chunk::use_number);
      if (chunk != stream.chunks.end() &&
          chunk->use_number < (oldest_stream != nullptr ? oldest->use_number : capture_count_)) {
        oldest_stream = &stream;
        oldest = chunk;
      }
    }
    if (oldest_stream == nullptr) return;
    for (const uint64_t sequence : oldest->sequences) oldest_stream->sequences.erase(sequence);
    byte_count_ -= oldest->byte_count;
    oldest_stream->chunks.erase(oldest);
    std::erase_if(streams_, [](const auto& entry) { return entry.second.chunks.empty(); });
  }
}

std::shared_ptr<const TableSnapshot> LogCache::capture_entries(const LogSelection& selection) {
  const MutexLock lock(mutex_);
  ++capture_count_;
  MutexLock inbox_lock(inbox_mutex_);
  const std::vector<DeliverLogEntries> deliveries = std::exchange(inbox_, {});
  inbox_lock.unlock();
  for (const DeliverLogEntries& delivery : deliveries) store_entries(delivery);

  Netting netting;
  if (const auto stream = streams_.find(selection.stream_id); stream != streams_.end()) {
    const SequenceRange bounds = selection.get_bounds();
    for (Chunk& chunk : stream->second.chunks) {
      if (chunk.bounds.end <= bounds.first || chunk.bounds.first >= bounds.end) continue;
      chunk.use_number = capture_count_;
      for (const Part& part : chunk.parts) netting.add_part(part, selection);
    }
  }
  const uint64_t row_count = netting.get_row_count();
  std::shared_ptr<const TableSnapshot> snapshot = netting.make_snapshot();
  evict_chunks();
  if (row_count != selection.row_count) {
    throw_error(sqlstate::kLogEntriesMissing,
                "a data node has {} of the {} rows that a query reads from the change log",
                row_count, selection.row_count);
  }
  return snapshot;
}

}  // namespace mpp
