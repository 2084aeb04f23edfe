#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/table/complement_cache.h"
#include "storage/table/content_history.h"
#include "storage/table/origin_stamps.h"
#include "storage/table/record_log.h"
#include "storage/table/removed_moves.h"
#include "storage/table/segment_catalog.h"
#include "storage/table/table_image.h"
#include "storage/table_snapshot.h"

namespace mpp {

struct TableSegment {
  explicit TableSegment(std::shared_ptr<const StoredSegment> stored_segment)
      : stored(std::move(stored_segment)), versions(stored->metadata.row_count) {}

  std::shared_ptr<const StoredSegment> stored;
  RowVersions versions;
  // What the running change scans hide.
  mutable ComplementCache unchanged_rows;
  // False until the owner is prepared.
  bool has_record = false;
  std::vector<RecordId> deletion_record_ids;
  std::map<Gxid, RecordId> intent_record_ids;
  bool is_being_merged = false;
  // Set by a failed merge.
  std::optional<std::chrono::steady_clock::time_point> next_merge_time;
};

// A segment that holds surviving rows of others.
struct MergedSegment {
  struct Input {
    SegmentId segment_id;
    // See PositionMap. A row that is dead or in another output has kRemovedPosition.
    std::vector<uint32_t> new_positions;
    uint32_t first_position = 0;
  };

  std::shared_ptr<const StoredSegment> stored;
  std::vector<Input> inputs;
  // The rows that come from no input, in a segment that another replica has merged.
  PositionSet dead_positions;
};

// The segments, row versions and locks of one storage in one shard. Every change that must survive
// a restart goes to the RecordLog in the same call. Does no I/O. Not thread-safe.
class Table {
 public:
  Table(TableId id, RecordLog& log);

  // Fills a new table with the image of another, and writes its records.
  void install_image(TableImage image);
  // Returns nullopt if the table never held a committed row.
  [[nodiscard]] std::optional<TableImage> export_image() const;
  [[nodiscard]] TableWrites export_writes(Gxid gxid);
  // Sets only the inserted, deleted and moved rows.
  [[nodiscard]] TableWrites export_row_changes(Gxid gxid);

  void restore_table(RecordId record_id, const TableRecord& record);
  void restore_segment(SegmentId segment_id, std::shared_ptr<const StoredSegment> stored,
                       const EncodedStamps& insertions, const Participant& participant);
  void restore_deletions(RecordId record_id, const DeletionRecord& record,
                         const Participant& participant);
  void restore_origin_stamp(RecordId record_id, const OriginStampRecord& record) {
    get_origin_stamps(record.kind).restore_stamp(record_id, record);
  }

  // Makes `gxid` a writer of the table until it is settled. It precedes the next four calls.
  void add_writer(Gxid gxid) { writers_.try_emplace(gxid); }
  // Returns the first of `row_count` unused row ids.
  RowId allocate_row_ids(uint32_t row_count);
  // Later allocations return at least `min_row_id`.
  void skip_row_ids(RowId min_row_id) {
    record_.next_row_id = std::max(record_.next_row_id, min_row_id);
  }
  // No snapshot will see the rows at `dead_positions`.
  void insert_segment(const TransactionContext& transaction,
                      std::shared_ptr<const StoredSegment> stored, PositionSet dead_positions = {});
  void delete_rows(const TransactionContext& transaction, SegmentId segment_id,
                   PositionSet positions, bool is_moved);
  // See TableWrites::clone_source_id. It is not durable.
  void set_clone_source(StorageId storage_id) { clone_source_id_ = storage_id; }
  RowLocks& get_locks() { return locks_; }

  // These four do nothing unless `gxid` is a writer.
  void roll_back(Gxid gxid, const AbortedSubtransactions& aborted);
  void prepare(Gxid gxid);
  void commit(Gxid gxid);
  void abort(Gxid gxid);

  // Returns the segments that a cleanup can change. See find_first_reclassified_gxid().
  std::vector<SegmentId> list_cleanup_candidates(Gxid first_reclassified_gxid) {
    return catalog_.list_cleanup_candidates(first_reclassified_gxid);
  }
  // Returns the moved versions that clean_up_segment() would remove, without their origins.
  [[nodiscard]] MovedVersions find_removable_moves(SegmentId segment_id,
                                                   VisibilityClassifier& classifier) const;
  // Finds the versions that no covered snapshot sees, and removes the segment if it has no others.
  // Does nothing if the segment is gone.
  void clean_up_segment(SegmentId segment_id, VisibilityClassifier& classifier,
                        const MovedVersions& moves, bool may_store_origins);
  // Frees the origins of the key updates and removed moves that precede `oldest_xmin`.
  void clean_up_origins(VisibilityClassifier& classifier, Gxid oldest_xmin);
  // Replaces the inputs of all outputs, with the marks that they have now. Returns false, with
  // nothing changed, if an abort has removed one of them.
  bool install_merged_segments(std::span<const MergedSegment> outputs);
  // Stores a committed `design` as the TableDesign, unless that has a higher version.
  void adopt_design(const SegmentDesign& design);
  // See TableRecord::dropper_gxid.
  void retire(Gxid dropper_gxid);
  // Returns whether the table is retired, and no covered snapshot can read it.
  [[nodiscard]] bool is_expired(VisibilityClassifier& classifier) const;
  void erase_all_records();
  // For a dropped table in a replica that the map no longer lists.
  void remove_committed_segments();

  // Returns the writers that have inserted or deleted rows and are finished in `snapshot`.
  [[nodiscard]] std::vector<Gxid> find_finished_writers(const DistributedSnapshot& snapshot) const;
  // Precondition: none of find_finished_writers() is prepared.
  [[nodiscard]] ShardSnapshot capture(const TransactionContext& transaction) const;
  // Returns the rows that were deleted since `from_snapshot`, and those that were inserted. Visits
  // only the segments that were changed since. See RowVersions::find_changed_rows().
  [[nodiscard]] std::array<ShardSnapshot, 2> capture_changes(
      const DistributedSnapshot& from_snapshot, const TransactionContext& transaction) const;

  [[nodiscard]] TableId get_id() const { return record_.table_id; }
  [[nodiscard]] Gxid get_dropper_gxid() const { return record_.dropper_gxid; }
  [[nodiscard]] const TableDesign& get_design() const { return record_.design; }
  std::map<SegmentId, TableSegment>& get_segments() { return segments_; }
  [[nodiscard]] const std::map<SegmentId, TableSegment>& get_segments() const { return segments_; }
  SegmentCatalog& get_catalog() { return catalog_; }
  [[nodiscard]] const SegmentCatalog& get_catalog() const { return catalog_; }
  // Null if there are none.
  [[nodiscard]] const std::shared_ptr<const KeyDirectories>& get_key_directories() const {
    return key_directories_;
  }
  // Counts searches of segments that the key directory of `columns` does not cover. Returns true
  // once they have cost as much as extending the directory would. The caller must then call
  // set_key_directory(), with null if the build fails.
  bool note_key_searches(std::span<const ColumnSchema> columns, UncoveredSearches searches);
  void set_key_directory(std::span<const ColumnSchema> columns,
                         std::shared_ptr<const KeyDirectory> directory);
  // Returns whether a row that `deleter` replaced may have had a later version that was moved to
  // another shard and then removed by cleanup.
  [[nodiscard]] bool may_have_removed_move(Gxid deleter, RowId origin) const {
    return removed_moves_.may_contain(deleter, origin) || move_stamps_.contains(origin);
  }
  // The committed key updates; see kKeyUpdateMode.
  [[nodiscard]] const OriginStamps& get_key_updates() const { return key_update_stamps_; }
  // Returns whether the table holds nothing, and never held a committed row.
  [[nodiscard]] bool is_unused() const {
    return segments_.empty() && writers_.empty() && record_id_ == kInvalidRecordId;
  }

 private:
  // Returns the segments that `gxid` has written, and those that may have a stamp below `end_gxid`
  // that `snapshot` does not see. The list may have duplicates and removed segments.
  [[nodiscard]] std::vector<SegmentId> list_changed_segments(const DistributedSnapshot& snapshot,
                                                             Gxid end_gxid, Gxid gxid) const;
  template <typename Visit>
  void visit_written_segments(Gxid gxid, Visit visit);
  OriginStamps& get_origin_stamps(OriginStampKind kind) {
    return kind == OriginStampKind::kKeyUpdate ? key_update_stamps_ : move_stamps_;
  }
  TableSegment& add_segment(SegmentId segment_id, TableSegment segment);
  void remove_segment(SegmentId segment_id);
  void erase_segment_records(SegmentId segment_id, const TableSegment& segment);
  void write_table_record();
  void write_segment_record(SegmentId segment_id, TableSegment& segment);
  void write_intent_record(SegmentId segment_id, TableSegment& segment, Gxid gxid);
  void rewrite_deletion_records(SegmentId segment_id, TableSegment& segment);

  RecordLog& log_;
  TableRecord record_;
  RecordId record_id_ = kInvalidRecordId;
  std::map<SegmentId, TableSegment> segments_;
  SegmentCatalog catalog_;
  // The segments that each undecided transaction changed. Some may have been removed since.
  std::map<Gxid, absl::btree_set<SegmentId>> writers_;
  RowLocks locks_;
  OriginStamps key_update_stamps_;
  OriginStamps move_stamps_;
  // The removed moves that move_stamps_ lacks.
  RemovedMoves removed_moves_;
  StorageId clone_source_id_ = 0;

  struct DirectoryDemand {
    std::vector<ColumnSchema> columns;
    uint64_t search_count = 0;
    bool is_being_built = false;
  };
  DirectoryDemand& get_directory_demand(std::span<const ColumnSchema> columns);

  std::shared_ptr<const KeyDirectories> key_directories_;
  std::vector<DirectoryDemand> directory_demands_;

  ContentHistory contents_;
};

}  // namespace mpp
