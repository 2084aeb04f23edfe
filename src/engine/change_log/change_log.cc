#include "engine/change_log/change_log.h"

#include <memory>
#include <mutex>
#include <shared_mutex>

#include "common/hash.h"
#include "common/serialization.h"

namespace mpp {
namespace {

// The entries take this fraction of the memory, and their rows the rest.
constexpr size_t kEntryMemoryDivisor = 8;
// A larger entry would evict too many others.
constexpr size_t kMaxEntryDivisor = 4;

// Returns the lowest gxid that is finished in `target` and not in `base`, or else UINT64_MAX.
Gxid find_first_new_gxid(const DistributedSnapshot& base, const DistributedSnapshot& target) {
  for (const Gxid gxid : base.running_gxids) {
    if (target.is_finished(gxid)) return gxid;
  }
  for (Gxid gxid = base.xmax; gxid < target.xmax; ++gxid) {
    if (target.is_finished(gxid)) return gxid;
  }
  return UINT64_MAX;
}

bool has_all_columns(const LoggedColumns& available, const LoggedColumns& required) {
  return (required & ~available).none();
}

}  // namespace

ChangeLog::ChangeLog(std::span<char> memory, uint64_t first_stream_id)
    : entries_(reinterpret_cast<Entry*>(memory.data()),
               memory.size() / kEntryMemoryDivisor / sizeof(Entry)),
      bytes_(memory.subspan(entries_.size_bytes())),
      next_stream_id_(first_stream_id) {}

size_t ChangeLog::get_first_slot(StorageId storage_id) {
  return hash_integer(storage_id) % kStreamSetCount * kStreamsPerSet;
}

std::optional<size_t> ChangeLog::find_slot(StorageId storage_id) const {
  const size_t first_slot = get_first_slot(storage_id);
  for (size_t slot = first_slot; slot < first_slot + kStreamsPerSet; ++slot) {
    if (streams_[slot].storage_id == storage_id && streams_[slot].id != 0) return slot;
  }
  return std::nullopt;
}

void ChangeLog::open_stream(StorageId storage_id, const LoggedColumns& columns,
                            absl::FunctionRef<Gxid()> get_write_horizon, Clock::time_point now) {
  const auto try_renew = [&] {
    const std::optional<size_t> slot = find_slot(storage_id);
    if (!slot || !has_all_columns(streams_[*slot].columns, columns)) return false;
    streams_[*slot].use_time = now;
    return true;
  };
  if (const std::shared_lock lock(mutex_); try_renew()) return;
  const std::unique_lock lock(mutex_);
  if (try_renew()) return;
  const std::optional<size_t> slot = find_slot(storage_id);
  const std::span candidates(&streams_[get_first_slot(storage_id)], kStreamsPerSet);
  Stream& stream =
      slot ? streams_[*slot] : *std::ranges::min_element(candidates, {}, [](const Stream& other) {
        return std::pair(other.id != 0, other.use_time.load());
      });
  const LoggedColumns all_columns = slot ? columns | stream.columns : columns;
  // Each transaction that has looked for the stream in vain has written before this call.
  const Gxid horizon = get_write_horizon();
  new (&stream) Stream{.storage_id = storage_id,
                       .id = next_stream_id_++,
                       .horizon = horizon,
                       .use_time = now,
                       .columns = all_columns};
}

std::optional<ChangeLog::StreamDescription> ChangeLog::find_stream(StorageId storage_id) const {
  std::shared_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(storage_id);
  if (!slot) return std::nullopt;
  StreamDescription description{streams_[*slot].id, {storage_id}};
  const LoggedColumns columns = streams_[*slot].columns;
  lock.unlock();
  for (size_t number = 0, count = columns.count(); count > 0; ++number) {
    if (!columns[number]) continue;
    description.capture.columns.push_back(static_cast<ColumnNumber>(number));
    --count;
  }
  return description;
}

void ChangeLog::evict_first_entry() {
  const Entry& entry = get_entry(first_index_++);
  Stream& stream = streams_[entry.stream_slot];
  if (stream.id == entry.stream_id) stream.horizon = std::max(stream.horizon, entry.gxid + 1);
}

bool ChangeLog::is_storable(const CapturedChanges& changes) const {
  return changes.is_complete &&
         changes.bytes.size() <= std::min(bytes_.size() / kMaxEntryDivisor, kMaxSelectedBytes);
}

ChangeLog::Entry& ChangeLog::add_entry(size_t slot, std::string_view bytes) {
  while (first_index_ < end_index_ &&
         (end_index_ - first_index_ == entries_.size() ||
          end_offset_ + bytes.size() > get_entry(first_index_).byte_offset + bytes_.size())) {
    evict_first_entry();
  }
  Stream& stream = streams_[slot];
  auto* entry =
      new (&get_entry(end_index_)) Entry{.stream_id = stream.id,
                                         .sequence = stream.next_sequence++,
                                         .previous_index = stream.last_index,
                                         .byte_offset = end_offset_,
                                         .byte_count = static_cast<uint32_t>(bytes.size()),
                                         .stream_slot = static_cast<uint16_t>(slot)};
  stream.last_index = end_index_++;
  const std::span<char> tail = bytes_.subspan(end_offset_ % bytes_.size());
  const size_t copied_count = bytes.copy(tail.data(), tail.size());
  bytes.copy(bytes_.data(), bytes.size(), copied_count);
  end_offset_ += bytes.size();
  return *entry;
}

std::string ChangeLog::read_bytes(uint64_t offset, size_t byte_count) const {
  const std::span<char> tail = bytes_.subspan(offset % bytes_.size());
  std::string bytes(tail.data(), std::min(tail.size(), byte_count));
  bytes.append(bytes_.data(), byte_count - bytes.size());
  return bytes;
}

void ChangeLog::append_entry(const StreamDescription& description, Gxid gxid, uint32_t shard_count,
                             const CapturedChanges& changes, Clock::time_point now) {
  if (changes.is_complete && changes.row_count == 0) return;
  const bool is_gap = !is_storable(changes);
  const std::unique_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(description.capture.storage_id);
  // The horizon of any later stream is above `gxid`.
  if (!slot || streams_[*slot].id != description.stream_id) return;
  Stream& stream = streams_[*slot];
  if (stream.unused_entry_time <= stream.use_time.load()) stream.unused_entry_time = now;
  if (now > stream.unused_entry_time + kStreamTimeout) {
    stream.id = 0;
    return;
  }
  Entry& entry = add_entry(*slot, is_gap ? std::string_view() : changes.bytes);
  entry.gxid = gxid;
  entry.max_gxid = stream.max_gxid = std::max(stream.max_gxid, gxid);
  entry.row_count = is_gap ? 0 : changes.row_count;
  entry.shard_count = shard_count;
}

void ChangeLog::append_groups(StorageId storage_id, PendingGroups groups,
                              const CapturedChanges& rows, Clock::time_point now) {
  // No selection by snapshots may succeed in this stream.
  open_stream(storage_id, {}, [] { return UINT64_MAX; }, now);
  const std::unique_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(storage_id);
  if (!slot) return;
  const Stream& stream = streams_[*slot];
  LogSelection selection = std::exchange(groups.selection, {}).value_or(LogSelection{stream.id});
  if (selection.stream_id != stream.id) return;
  selection.row_count += rows.row_count;
  if (is_storable(rows) && selection.row_count <= kMaxSelectedRowCount) {
    if (selection.ranges.empty() || selection.ranges.back().end != stream.next_sequence)
      selection.ranges.push_back({stream.next_sequence});
    selection.ranges.back().end = stream.next_sequence + 1;
    groups.selection = std::move(selection);
  }
  if (!groups.selection || groups.first_index == 0) groups.first_index = end_index_;
  const std::string header = serialize(groups);
  if (header.size() > bytes_.size() / kMaxEntryDivisor) return;
  Entry& entry = add_entry(*slot, groups.selection ? header + rows.bytes : header);
  entry.header_byte_count = header.size();
  entry.row_count = groups.selection ? rows.row_count : 0;
}

std::optional<PendingGroups> ChangeLog::find_groups(StorageId storage_id, Int128 base_hash) const {
  // Readers with old snapshots may have appended those of other bases.
  constexpr int kMaxSearchedEntryCount = 4;
  const std::shared_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(storage_id);
  uint64_t index = slot ? streams_[*slot].last_index : 0;
  for (int count = 0; count < kMaxSearchedEntryCount && index >= first_index_; ++count) {
    const Entry& entry = get_entry(index);
    if (entry.header_byte_count == 0) break;
    auto groups =
        deserialize<PendingGroups>(read_bytes(entry.byte_offset, entry.header_byte_count));
    if (groups.base_hash == base_hash)
      return groups.first_index >= first_index_ ? std::optional(groups) : std::nullopt;
    index = entry.previous_index;
  }
  return std::nullopt;
}

std::optional<LogSelection> ChangeLog::select_entries(StorageId storage_id,
                                                      const LoggedColumns& columns,
                                                      const DistributedSnapshot& base,
                                                      const DistributedSnapshot& target,
                                                      FindCommitStatus find_status) const {
  const Gxid first_new_gxid = find_first_new_gxid(base, target);
  const std::shared_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(storage_id);
  if (!slot) return std::nullopt;
  const Stream& stream = streams_[*slot];
  if (!has_all_columns(stream.columns, columns) || first_new_gxid < stream.horizon)
    return std::nullopt;
  LogSelection selection{stream.id};
  uint64_t byte_count = 0;
  std::optional<uint32_t> shard_count;
  for (uint64_t index = stream.last_index; index >= first_index_;) {
    Entry& entry = get_entry(index);
    if (entry.max_gxid < first_new_gxid) break;
    index = entry.previous_index;
    if (!target.is_finished(entry.gxid) || base.is_finished(entry.gxid)) continue;
    if (entry.status == Status::kUnknown) {
      const std::optional<bool> is_committed = find_status(entry.gxid);
      if (!is_committed) return std::nullopt;
      entry.status = *is_committed ? Status::kCommitted : Status::kAborted;
    }
    if (entry.status == Status::kAborted) continue;
    selection.row_count += entry.row_count;
    byte_count += entry.byte_count;
    // After a split, the deletion of a row names another shard than its insertion.
    if (entry.row_count == 0 || shard_count.value_or(entry.shard_count) != entry.shard_count ||
        selection.row_count > kMaxSelectedRowCount || byte_count > kMaxSelectedBytes) {
      return std::nullopt;
    }
    shard_count = entry.shard_count;
    if (selection.ranges.empty() || selection.ranges.back().first != entry.sequence + 1)
      selection.ranges.push_back({.end = entry.sequence + 1});
    selection.ranges.back().first = entry.sequence;
  }
  std::ranges::reverse(selection.ranges);
  return selection;
}

size_t ChangeLog::get_delivery_index(uint64_t stream_id, LogReceiver receiver) {
  return (hash_integer(stream_id) + receiver.node_index) % kDeliveryCount;
}

SequenceRange ChangeLog::get_delivered_range(uint64_t stream_id, LogReceiver receiver) const {
  const Delivery& delivery = deliveries_[get_delivery_index(stream_id, receiver)];
  const bool is_match =
      delivery.stream_id == stream_id && delivery.incarnation == receiver.incarnation;
  return is_match ? delivery.sequences : SequenceRange();
}

DeliverLogEntries ChangeLog::list_undelivered_entries(StorageId storage_id,
                                                      const LogSelection& selection,
                                                      LogReceiver receiver) const {
  DeliverLogEntries message{selection.stream_id};
  const std::shared_lock lock(mutex_);
  const std::optional<size_t> slot = find_slot(storage_id);
  if (!slot || streams_[*slot].id != selection.stream_id) return message;
  const SequenceRange delivered = get_delivered_range(selection.stream_id, receiver);
  SequenceRange needed = selection.get_bounds();
  if (delivered.contains(needed.first)) needed.first = delivered.end;
  for (uint64_t index = streams_[*slot].last_index; index >= first_index_;) {
    const Entry& entry = get_entry(index);
    if (entry.sequence < needed.first) break;
    index = entry.previous_index;
    if (needed.contains(entry.sequence) && !delivered.contains(entry.sequence) &&
        entry.row_count > 0 && entry.status != Status::kAborted) {
      message.entries.push_back(
          {entry.sequence, read_bytes(entry.byte_offset + entry.header_byte_count,
                                      entry.byte_count - entry.header_byte_count)});
    }
  }
  std::ranges::reverse(message.entries);
  return message;
}

void ChangeLog::record_delivery(const LogSelection& selection, LogReceiver receiver) {
  SequenceRange range = selection.get_bounds();
  const std::unique_lock lock(mutex_);
  const SequenceRange delivered = get_delivered_range(selection.stream_id, receiver);
  if (range.end < delivered.first) return;
  if (range.first <= delivered.end)
    range = {std::min(range.first, delivered.first), std::max(range.end, delivered.end)};
  deliveries_[get_delivery_index(selection.stream_id, receiver)] = {selection.stream_id,
                                                                    receiver.incarnation, range};
}

void ChangeLog::forget_deliveries(uint64_t stream_id, LogReceiver receiver) {
  const std::unique_lock lock(mutex_);
  deliveries_[get_delivery_index(stream_id, receiver)] = {};
}

}  // namespace mpp
