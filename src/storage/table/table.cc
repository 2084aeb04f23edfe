#include "storage/table/table.h"

#include <algorithm>
#include <set>

#include "storage/storage_id.h"
#include "storage/table/stamp_codec.h"

namespace mpp {
namespace {

// A segment's deletion records are rewritten as one when they are this many, and at least one per
// kDeletedRowsPerRecord deleted rows. That bounds the bytes that are rewritten per transaction.
constexpr size_t kMinDeletionRecordCount = 32;
constexpr size_t kDeletedRowsPerRecord = 512;

Gxid get_max_stamp(const StampedPositions& stamps) {
  return stamps.empty() ? kInvalidGxid : stamps.rbegin()->first;
}

}  // namespace

Table::Table(TableId id, RecordLog& log)
    : log_(log),
      record_{.table_id = id},
      catalog_(id.replica.shard_id),
      key_update_stamps_(id, OriginStampKind::kKeyUpdate, log),
      move_stamps_(id, OriginStampKind::kRemovedMove, log) {}

void Table::install_image(TableImage image) {
  restore_table(kInvalidRecordId, image.record);
  for (SegmentImage& source : image.segments) {
    TableSegment segment(std::move(source.stored));
    segment.versions = std::move(source.versions);
    contents_.reset_states(std::max(get_max_stamp(segment.versions.get_insertions()),
                                    get_max_stamp(segment.versions.get_deletions())));
    const SegmentId segment_id = log_.allocate_id();
    write_segment_record(segment_id, add_segment(segment_id, std::move(segment)));
  }
  for (const OriginStampRecord& stamp : image.origin_stamps) {
    get_origin_stamps(stamp.kind)
        .add_stamp(stamp.gxid, decode_set<RowLocks::OriginSet>(stamp.origins));
  }
  write_table_record();
}

std::optional<TableImage> Table::export_image() const {
  TableImage image{.record = record_};
  for (const auto& [segment_id, segment] : segments_) {
    if (segment.versions.get_owner() != kInvalidGxid) continue;
    image.segments.push_back({segment.stored, segment.versions.copy_committed()});
  }
  if (image.segments.empty() && record_id_ == kInvalidRecordId) return std::nullopt;
  key_update_stamps_.export_stamps(image.origin_stamps);
  move_stamps_.export_stamps(image.origin_stamps);
  return image;
}

void Table::restore_table(RecordId record_id, const TableRecord& record) {
  record_id_ = record_id;
  record_.next_row_id = std::max(record_.next_row_id, record.next_row_id);
  record_.removed_move_horizon = record.removed_move_horizon;
  removed_moves_.forget_origins(record.removed_move_horizon);
  record_.design = record.design;
  record_.dropper_gxid = record.dropper_gxid;
}

void Table::restore_segment(SegmentId segment_id, std::shared_ptr<const StoredSegment> stored,
                            const EncodedStamps& insertions, const Participant& participant) {
  TableSegment segment(std::move(stored));
  segment.has_record = true;
  for (const auto& [gxid, bytes] : insertions) {
    if (participant.is_prepared(gxid)) {
      segment.versions.set_owner(gxid, 0, 0);
    } else {
      segment.versions.add_insertions(gxid,
                                      decode_positions(bytes, segment.stored->metadata.row_count));
    }
  }
  contents_.reset_states(get_max_stamp(segment.versions.get_insertions()));
  add_segment(segment_id, std::move(segment));
}

void Table::restore_deletions(RecordId record_id, const DeletionRecord& record,
                              const Participant& participant) {
  const auto entry = segments_.find(record.segment_id);
  if (entry == segments_.end()) {
    throw_error(sqlstate::kDataCorrupted, "record {} deletes rows of the missing segment {}",
                record_id, record.segment_id);
  }
  TableSegment& segment = entry->second;
  const uint32_t row_count = segment.stored->metadata.row_count;
  const PositionSet moved = decode_positions(record.moved_positions, row_count);
  StampedPositions deletions;
  for (const auto& [gxid, bytes] : record.deletions) {
    PositionSet positions = decode_positions(bytes, row_count);
    if (participant.is_prepared(gxid)) {
      IntentRows& intents = segment.versions.open_deletion_intents(gxid);
      intents.add_positions(0, 0, true, moved);
      intents.add_positions(0, 0, false, std::move(positions));
      segment.intent_record_ids[gxid] = record_id;
      writers_[gxid].insert(record.segment_id);
      return;
    }
    deletions.emplace(gxid, std::move(positions));
  }
  catalog_.release_positions(record.segment_id, segment.versions);
  segment.versions.add_deletions(deletions, moved);
  contents_.reset_states(get_max_stamp(deletions));
  catalog_.update_rows(record.segment_id, *segment.stored, segment.versions);
  segment.deletion_record_ids.push_back(record_id);
}

RowId Table::allocate_row_ids(uint32_t row_count) {
  if (record_.next_row_id + row_count > RowId{1} << kRowIdBits) {
    throw Error(
        sqlstate::kProgramLimitExceeded,
        fmt::format("storage {} has used all 2^{} row ids", get_id().storage_id, kRowIdBits), {},
        "Copy the rows to a new table.");
  }
  return std::exchange(record_.next_row_id, record_.next_row_id + row_count);
}

void Table::insert_segment(const TransactionContext& transaction,
                           std::shared_ptr<const StoredSegment> stored,
                           PositionSet dead_positions) {
  TableSegment segment(std::move(stored));
  if (!dead_positions.isEmpty()) {
    segment.versions.add_deletions({{kFrozenGxid, std::move(dead_positions)}}, {});
  }
  segment.versions.set_owner(transaction.gxid, transaction.command_id,
                             transaction.subtransaction_id);
  add_segment(log_.allocate_id(), std::move(segment));
}

void Table::delete_rows(const TransactionContext& transaction, SegmentId segment_id,
                        PositionSet positions, bool is_moved) {
  if (positions.isEmpty()) return;
  segments_.at(segment_id)
      .versions.open_deletion_intents(transaction.gxid)
      .add_positions(transaction.command_id, transaction.subtransaction_id, is_moved,
                     std::move(positions));
  writers_[transaction.gxid].insert(segment_id);
}

// `visit` may remove the segment that it is given.
template <typename Visit>
void Table::visit_written_segments(Gxid gxid, Visit visit) {
  const auto writer = writers_.find(gxid);
  if (writer == writers_.end()) return;
  for (auto segment_id = writer->second.begin(); segment_id != writer->second.end();) {
    if (const auto entry = segments_.find(*segment_id); entry != segments_.end()) {
      visit(*segment_id++, entry->second);
    } else {
      segment_id = writer->second.erase(segment_id);
    }
  }
}

TableWrites Table::export_writes(Gxid gxid) {
  TableWrites writes = export_row_changes(gxid);
  writes.locks = locks_.encode_locks(gxid);
  writes.clone_source_id = clone_source_id_;
  return writes;
}

TableWrites Table::export_row_changes(Gxid gxid) {
  TableWrites writes{.storage_id = get_id().storage_id};
  visit_written_segments(gxid, [&](SegmentId /*segment_id*/, const TableSegment& segment) {
    const RowVersions& versions = segment.versions;
    if (versions.get_owner() == gxid) {
      writes.inserted_segments.push_back({segment.stored, versions.get_dead_positions()});
    }
    const auto intents = versions.get_deletion_intents().find(gxid);
    if (intents == versions.get_deletion_intents().end()) return;
    PositionSet moved = intents->second.get_moved_positions();
    writes.deleted_rows.push_back({segment.stored, intents->second.get_positions() - moved});
    if (!moved.isEmpty()) writes.moved_rows.push_back({segment.stored, std::move(moved)});
  });
  return writes;
}

void Table::roll_back(Gxid gxid, const AbortedSubtransactions& aborted) {
  locks_.roll_back(gxid, aborted);
  visit_written_segments(gxid, [&](SegmentId segment_id, TableSegment& segment) {
    segment.versions.roll_back(gxid, aborted);
    if (segment.versions.get_owner() == gxid &&
        segment.versions.get_owner_rows().get_positions().isEmpty()) {
      remove_segment(segment_id);
    }
  });
}

void Table::prepare(Gxid gxid) {
  visit_written_segments(gxid, [&](SegmentId segment_id, TableSegment& segment) {
    if (segment.versions.get_owner() == gxid) write_segment_record(segment_id, segment);
    if (segment.has_record) write_intent_record(segment_id, segment, gxid);
  });
}

void Table::commit(Gxid gxid) {
  bool has_changes = false;
  visit_written_segments(gxid, [&](SegmentId segment_id, TableSegment& segment) {
    if (segment.versions.get_owner() == gxid) adopt_design(segment.stored->metadata.design);
    catalog_.release_positions(segment_id, segment.versions);
    segment.versions.commit(gxid);
    catalog_.update_rows(segment_id, *segment.stored, segment.versions);
    if (const auto record = segment.intent_record_ids.extract(gxid)) {
      segment.deletion_record_ids.push_back(record.mapped());
    }
    const size_t record_count = segment.deletion_record_ids.size();
    if (record_count >= kMinDeletionRecordCount + segment.versions.get_deletions().size() / 2 &&
        record_count >= segment.versions.get_deleted_count() / kDeletedRowsPerRecord) {
      rewrite_deletion_records(segment_id, segment);
    }
    has_changes = true;
  });
  if (has_changes) contents_.add_commit(gxid);
  key_update_stamps_.add_stamp(gxid, locks_.get_origins(gxid, kKeyUpdateMode));
  clone_source_id_ = 0;
  writers_.erase(gxid);
  locks_.release_locks(gxid);
}

void Table::abort(Gxid gxid) {
  visit_written_segments(gxid, [&](SegmentId segment_id, TableSegment& segment) {
    if (segment.versions.get_owner() == gxid) return remove_segment(segment_id);
    segment.versions.abort(gxid);
    if (const auto record = segment.intent_record_ids.extract(gxid)) {
      log_.erase_record(record.mapped());
    }
  });
  writers_.erase(gxid);
  locks_.release_locks(gxid);
}

MovedVersions Table::find_removable_moves(SegmentId segment_id,
                                          VisibilityClassifier& classifier) const {
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end()) return {};
  const RowVersions& versions = entry->second.versions;
  if (versions.get_owner() != kInvalidGxid || versions.get_insertions().empty() ||
      versions.get_moved_positions().isSubset(versions.get_dead_positions()))
    return {};
  PositionSet positions = versions.copy_committed().clean_up(classifier);
  if (positions.isEmpty()) return {};
  return {entry->second.stored, std::move(positions)};
}

void Table::clean_up_segment(SegmentId segment_id, VisibilityClassifier& classifier,
                             const MovedVersions& moves, bool may_store_origins) {
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end() || entry->second.versions.get_owner() != kInvalidGxid) return;
  TableSegment& segment = entry->second;
  const PositionSet moved_positions = segment.versions.clean_up(classifier);
  const bool has_origins = moves.stored == segment.stored && moves.positions == moved_positions;
  const bool stores_origins = has_origins && may_store_origins;
  const bool raises_horizon = !moved_positions.isEmpty() && !stores_origins;
  if (stores_origins) move_stamps_.add_stamp(classifier.get_floor().xmax - 1, moves.origins);
  if (raises_horizon) {
    record_.removed_move_horizon =
        std::max(record_.removed_move_horizon, classifier.get_floor().xmax);
    if (!has_origins || !removed_moves_.try_add_origins(moves.origins))
      removed_moves_.forget_origins(record_.removed_move_horizon);
  }
  catalog_.finish_cleanup(segment_id, segment.versions, classifier.get_floor());
  const bool is_dead = segment.versions.get_dead_count() == segment.stored->metadata.row_count;
  if (is_dead) remove_segment(segment_id);
  if (raises_horizon || is_dead) write_table_record();
}

void Table::clean_up_origins(VisibilityClassifier& classifier, Gxid oldest_xmin) {
  if (record_.removed_move_horizon <= oldest_xmin)
    removed_moves_.forget_origins(record_.removed_move_horizon);
  for (OriginStamps* stamps : {&key_update_stamps_, &move_stamps_}) {
    stamps->erase_stamps_before(oldest_xmin);
    stamps->merge_stamps(classifier);
  }
}

bool Table::install_merged_segments(std::span<const MergedSegment> outputs) {
  std::set<SegmentId> input_ids;
  for (const MergedSegment& output : outputs) {
    for (const MergedSegment::Input& input : output.inputs) input_ids.insert(input.segment_id);
  }
  if (!std::ranges::all_of(input_ids, [&](SegmentId id) { return segments_.contains(id); }))
    return false;

  std::vector<TableSegment> new_segments;
  RowId max_output_row_id = kInvalidRowId;
  for (const MergedSegment& output : outputs) {
    RowVersions& versions = new_segments.emplace_back(output.stored).versions;
    for (const MergedSegment::Input& input : output.inputs) {
      versions.absorb(segments_.at(input.segment_id).versions,
                      {input.new_positions, input.first_position});
    }
    if (!output.dead_positions.isEmpty())
      versions.add_deletions({{kFrozenGxid, output.dead_positions}}, {});
    max_output_row_id = std::max(max_output_row_id, output.stored->metadata.max_row_id);
  }
  bool needs_records = false;
  bool is_last_row_id_removed = false;
  std::set<Gxid> prepared_gxids;
  for (const SegmentId input_id : input_ids) {
    const TableSegment& segment = segments_.at(input_id);
    needs_records = segment.has_record;
    is_last_row_id_removed |= segment.versions.get_owner() == kInvalidGxid &&
                              segment.stored->metadata.max_row_id > max_output_row_id;
    for (const auto& [gxid, record_id] : segment.intent_record_ids) prepared_gxids.insert(gxid);
    remove_segment(input_id);
  }
  for (TableSegment& new_segment : new_segments) {
    const SegmentId segment_id = log_.allocate_id();
    TableSegment& segment = add_segment(segment_id, std::move(new_segment));
    if (!needs_records) continue;
    write_segment_record(segment_id, segment);
    for (const Gxid gxid : prepared_gxids) write_intent_record(segment_id, segment, gxid);
  }
  if (needs_records && is_last_row_id_removed) write_table_record();
  return true;
}

void Table::adopt_design(const SegmentDesign& design) {
  TableDesign new_design{design.version, design.order_by};
  if (design.version < record_.design.version || new_design == record_.design) return;
  record_.design = std::move(new_design);
  for (const auto& [segment_id, segment] : segments_) catalog_.add_merge_candidate(segment_id);
  write_table_record();
}

void Table::retire(Gxid dropper_gxid) {
  record_.dropper_gxid = dropper_gxid;
  write_table_record();
}

bool Table::is_expired(VisibilityClassifier& classifier) const {
  if (record_.dropper_gxid == kInvalidGxid) return false;
  const auto creator = classifier.classify(get_creator_gxid(get_id().storage_id));
  const auto dropper = classifier.classify(record_.dropper_gxid);
  return creator && dropper && !classifier.is_version_needed(*creator, *dropper);
}

void Table::erase_all_records() {
  for (const auto& [segment_id, segment] : segments_) erase_segment_records(segment_id, segment);
  key_update_stamps_.erase_stamps_before(UINT64_MAX);
  move_stamps_.erase_stamps_before(UINT64_MAX);
  if (record_id_ != kInvalidRecordId) log_.erase_record(record_id_);
}

void Table::remove_committed_segments() {
  for (auto entry = segments_.begin(); entry != segments_.end();) {
    const auto& [segment_id, segment] = *entry++;
    if (segment.versions.get_owner() == kInvalidGxid) remove_segment(segment_id);
  }
  contents_.reset_states(kInvalidGxid);
}

std::vector<Gxid> Table::find_finished_writers(const DistributedSnapshot& snapshot) const {
  std::vector<Gxid> gxids;
  for (const auto& [gxid, segment_ids] : writers_) {
    if (!segment_ids.empty() && snapshot.is_finished(gxid)) gxids.push_back(gxid);
  }
  return gxids;
}

std::vector<SegmentId> Table::list_changed_segments(const DistributedSnapshot& snapshot,
                                                    Gxid end_gxid, Gxid gxid) const {
  std::vector<SegmentId> segment_ids = catalog_.list_segments_stamped_between(snapshot, end_gxid);
  if (const auto writer = writers_.find(gxid); writer != writers_.end()) {
    segment_ids.insert(segment_ids.end(), writer->second.begin(), writer->second.end());
  }
  return segment_ids;
}

ShardSnapshot Table::capture(const TransactionContext& transaction) const {
  ShardSnapshot result{catalog_.get_tree(), key_directories_, contents_.get_latest_id()};
  const auto apply_snapshot = [&](SegmentId segment_id) {
    const auto entry = segments_.find(segment_id);
    if (entry == segments_.end()) return;
    RowVersions::HiddenRows hidden = entry->second.versions.get_hidden_rows(transaction);
    if (hidden.is_latest) return;
    result.content_id = 0;
    result.segments.replace_segment(
        catalog_.describe_segment(segment_id, *entry->second.stored, std::move(hidden)));
  };
  // In all other segments, the statement sees exactly the committed changes.
  std::ranges::for_each(list_changed_segments(transaction.snapshot, UINT64_MAX, transaction.gxid),
                        apply_snapshot);
  // The ids of uncommitted rows can be assigned again, so those rows must get no content id.
  if (result.content_id == 0 && !writers_.contains(transaction.gxid))
    result.content_id = contents_.find_id(transaction.snapshot);
  return result;
}

std::array<ShardSnapshot, 2> Table::capture_changes(const DistributedSnapshot& from_snapshot,
                                                    const TransactionContext& transaction) const {
  std::vector<SegmentId> segment_ids =
      list_changed_segments(from_snapshot, transaction.snapshot.xmax, transaction.gxid);
  std::ranges::sort(segment_ids);
  segment_ids.erase(std::ranges::unique(segment_ids).begin(), segment_ids.end());
  ShardSnapshot deleted_rows{.change_sign = -1};
  ShardSnapshot inserted_rows;
  for (const SegmentId segment_id : segment_ids) {
    const auto entry = segments_.find(segment_id);
    if (entry == segments_.end()) continue;
    const auto add_rows = [&](PositionSet positions, SegmentTree& segments) {
      if (positions.isEmpty()) return;
      const StoredSegment& stored = *entry->second.stored;
      RowVersions::HiddenRows hidden;
      if (positions.cardinality() < stored.metadata.row_count) {
        hidden.positions = entry->second.unchanged_rows.get_complement(std::move(positions),
                                                                       stored.metadata.row_count);
      }
      catalog_.get_tree().visit_segment(segment_id, [&](const VisibleSegment&, BoundsList bounds) {
        segments.insert_segment(catalog_.describe_segment(segment_id, stored, hidden),
                                {bounds.begin(), bounds.end()});
      });
    };
    auto [inserted, deleted] = entry->second.versions.find_changed_rows(from_snapshot, transaction);
    add_rows(std::move(deleted), deleted_rows.segments);
    add_rows(std::move(inserted), inserted_rows.segments);
  }
  return {std::move(deleted_rows), std::move(inserted_rows)};
}

Table::DirectoryDemand& Table::get_directory_demand(std::span<const ColumnSchema> columns) {
  for (DirectoryDemand& demand : directory_demands_) {
    if (are_same_columns(demand.columns, columns)) return demand;
  }
  return directory_demands_.emplace_back(std::vector(columns.begin(), columns.end()));
}

bool Table::note_key_searches(std::span<const ColumnSchema> columns, UncoveredSearches searches) {
  // One search of a segment costs about as much as adding this many rows to a directory.
  constexpr uint64_t kRowsPerSearch = 32;
  constexpr uint64_t kRowsPerSegment = 16;
  DirectoryDemand& demand = get_directory_demand(columns);
  demand.search_count += searches.search_count;
  return demand.search_count * kRowsPerSearch >=
             searches.row_count + segments_.size() * kRowsPerSegment &&
         !std::exchange(demand.is_being_built, true);
}

void Table::set_key_directory(std::span<const ColumnSchema> columns,
                              std::shared_ptr<const KeyDirectory> directory) {
  DirectoryDemand& demand = get_directory_demand(columns);
  demand.search_count = 0;
  demand.is_being_built = false;
  if (!directory) return;
  KeyDirectories directories = key_directories_ ? *key_directories_ : KeyDirectories();
  std::erase_if(directories, [&](const auto& each) { return each->has_columns(columns); });
  directories.push_back(std::move(directory));
  key_directories_ = std::make_shared<KeyDirectories>(std::move(directories));
}

TableSegment& Table::add_segment(SegmentId segment_id, TableSegment segment) {
  record_.next_row_id = std::max(record_.next_row_id, segment.stored->metadata.max_row_id + 1);
  if (const Gxid owner = segment.versions.get_owner(); owner != kInvalidGxid) {
    writers_[owner].insert(segment_id);
  }
  for (const auto& [gxid, intents] : segment.versions.get_deletion_intents()) {
    writers_[gxid].insert(segment_id);
  }
  catalog_.add_segment(segment_id, *segment.stored, segment.versions);
  return segments_.emplace(segment_id, std::move(segment)).first->second;
}

void Table::remove_segment(SegmentId segment_id) {
  const auto entry = segments_.find(segment_id);
  erase_segment_records(segment_id, entry->second);
  segments_.erase(entry);
  catalog_.remove_segment(segment_id);
}

void Table::erase_segment_records(SegmentId segment_id, const TableSegment& segment) {
  if (segment.has_record) log_.erase_record(segment_id);
  for (const RecordId record_id : segment.deletion_record_ids) log_.erase_record(record_id);
  for (const auto& [gxid, record_id] : segment.intent_record_ids) log_.erase_record(record_id);
}

void Table::write_table_record() {
  if (record_id_ == kInvalidRecordId) record_id_ = log_.allocate_id();
  log_.replace_record(record_id_, record_);
}

void Table::write_segment_record(SegmentId segment_id, TableSegment& segment) {
  const SegmentMetadata& metadata = segment.stored->metadata;
  EncodedStamps insertions = encode_stamps(segment.versions.get_insertions());
  if (const Gxid owner = segment.versions.get_owner(); owner != kInvalidGxid) {
    insertions.emplace_back(owner, encode_set(make_position_range(metadata.row_count)));
  }
  log_.insert_record(segment_id, SegmentRecord{get_id(), metadata, std::move(insertions),
                                               segment.stored->record_bytes});
  segment.has_record = true;
  rewrite_deletion_records(segment_id, segment);
}

void Table::write_intent_record(SegmentId segment_id, TableSegment& segment, Gxid gxid) {
  const auto intents = segment.versions.get_deletion_intents().find(gxid);
  if (intents == segment.versions.get_deletion_intents().end()) return;
  segment.intent_record_ids[gxid] =
      log_.insert_record(DeletionRecord{get_id(),
                                        segment_id,
                                        {{gxid, encode_set(intents->second.get_positions())}},
                                        encode_positions(intents->second.get_moved_positions())});
}

void Table::rewrite_deletion_records(SegmentId segment_id, TableSegment& segment) {
  if (segment.versions.get_deletions().empty()) return;
  for (const RecordId record_id : segment.deletion_record_ids) log_.erase_record(record_id);
  segment.deletion_record_ids = {log_.insert_record(
      DeletionRecord{get_id(), segment_id, encode_stamps(segment.versions.get_deletions()),
                     encode_positions(segment.versions.get_moved_positions())})};
}

}  // namespace mpp
