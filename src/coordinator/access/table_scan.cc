#include "coordinator/access/table_scan.h"

#include "common/hash.h"
#include "coordinator/access/constraint_validation.h"
#include "coordinator/access/distinct_counts.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/query/changes/table_history.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/executor/batch_store.h"
#include "coordinator/write/row_slot.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/tsmapi.h"
#include "commands/vacuum.h"
#include "miscadmin.h"
#include "nodes/execnodes.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

// PostgreSQL's sample has this many rows per unit of the statistics target.
constexpr double kSampleRowsPerTarget = 300;
// The nodes return a little more than PostgreSQL keeps, because their sample size is random.
constexpr double kSampleSurplus = 1.2;
// A smaller sample cannot tell the number of distinct values.
constexpr double kMinReliableSampleFraction = 0.1;

// The size of the blocks that a sampling method such as system_rows chooses from.
constexpr uint32_t kSampledBlockRowCount = 128;

// PostgreSQL's scan descriptor is the first member, so that the two pointers are interchangeable.
struct ScanHandle {
  TableScanDescData base;
  MemoryContext context;
  // Null, or registered until the scan ends.
  Snapshot owned_snapshot;
  class TableScan* scan;
};

class TableScan {
 public:
  explicit TableScan(ScanHandle& handle)
      : handle_(handle),
        relation_(handle.base.rs_rd),
        snapshot_(handle.base.rs_snapshot),
        row_context_(make_memory_context(handle.context)) {}

  // The row stays valid until the next call.
  bool fetch_row(TupleTableSlot* slot) {
    if (!converter_) start_query(slot->tts_tupleDescriptor);
    while (row_index_ == batch_.row_count) {
      if (!query_ || !query_->fetch_batch(batch_)) {
        query_.reset();
        row_index_ = batch_.row_count;
        ExecClearTuple(slot);
        return false;
      }
      row_index_ = 0;
      if (distinct_counter_) distinct_counter_->add_sampled_rows(batch_);
    }
    store_row(row_index_++, slot);
    return true;
  }

  // The nodes have no blocks to choose from, so the first call stores the table's rows as blocks.
  bool begin_chosen_block(SampleScanState& state) {
    if (!blocks_) {
      start_query(RelationGetDescr(relation_));
      blocks_.emplace(static_cast<size_t>(work_mem) << 10);
      for (Batch batch; query_->fetch_batch(batch);) {
        for (uint32_t row = 0; row < batch.row_count; row += kSampledBlockRowCount) {
          blocks_->add_batch(
              slice_rows(batch, row, std::min(kSampledBlockRowCount, batch.row_count - row)));
        }
      }
      query_.reset();
    }
    const auto block_count = static_cast<BlockNumber>(blocks_->get_batch_count());
    if (block_count == 0) return false;
    block_number_ =
        call_postgres([&] { return state.tsmroutine->NextSampleBlock(&state, block_count); });
    return blocks_->read_batch(block_number_, batch_);
  }

  bool fetch_chosen_row(SampleScanState& state, TupleTableSlot* slot) {
    const OffsetNumber offset = call_postgres(
        [&] { return state.tsmroutine->NextSampleTuple(&state, block_number_, batch_.row_count); });
    if (offset == InvalidOffsetNumber) return false;
    store_row(offset - 1, slot);
    return true;
  }

  // Makes the next query a change scan.
  void select_changes(const ChangeRequest& request, const List* range_table) {
    const TableHistory history(request, list_planned_members(request.table_oid, range_table),
                               snapshot_);
    changed_versions_ = history.select_versions(
        relation_, describe_visible_table(relation_, snapshot_)->schema.storage_id);
  }

  [[nodiscard]] bool is_change_scan() const { return changed_versions_.has_value(); }
  [[nodiscard]] bool is_started() const { return converter_.has_value(); }

  void restart() {
    // A method may promise the same sample for each scan.
    if (blocks_) return;
    query_.reset();
    converter_.reset();
    batch_ = {};
    row_index_ = 0;
  }

  // PostgreSQL samples block numbers and multiplies the rows that it is told of by the inverse of
  // the sampled fraction. All rows of the nodes' sample are presented as the content of one block.
  bool begin_sample(ReadStream* blocks) {
    const BlockNumber sampled_block_count = call_postgres([&] {
      BlockNumber count = 0;
      BufferAccessStrategy strategy = nullptr;
      while (read_stream_next_block(blocks, &strategy) != InvalidBlockNumber) ++count;
      return count;
    });
    if (sampled_block_count == 0) return false;
    const TableSize size = get_transaction_writes().last_table_size;
    table_row_count_ =
        static_cast<double>(may_have_own_changes(relation_) ? count_rows() : size.row_count);
    // PostgreSQL requests one block per sampled row, but no more than the table has. For a table
    // with few blocks, the size of the sample is therefore derived from the statistics target.
    const double sample_row_count =
        std::max<double>(sampled_block_count, kSampleRowsPerTarget * default_statistics_target);
    sample_fraction_ =
        std::min(1.0, kSampleSurplus * sample_row_count / std::max(table_row_count_, 1.0));
    block_fraction_ = static_cast<double>(sampled_block_count) / size.get_block_count();
    if (sample_fraction_ < kMinReliableSampleFraction) {
      distinct_counter_.emplace(describe_columns(RelationGetDescr(relation_)));
    }
    return true;
  }

  bool fetch_sample_row(TupleTableSlot* slot, double& live_row_count) {
    const bool has_row = fetch_row(slot);
    if (has_row) limit_wide_values(slot);
    if (sample_fraction_ == 1 && has_row) live_row_count += block_fraction_;
    if (sample_fraction_ < 1 && !has_row) live_row_count += table_row_count_ * block_fraction_;
    // The new count includes the rows that this session has committed, but has yet to report.
    if (PgStat_TableStatus* pending = relation_->pgstat_info; pending != nullptr && !has_row) {
      pending->counts.delta_live_tuples = 0;
      pending->counts.truncdropped = false;
    }
    if (distinct_counter_ && !has_row) {
      distinct_counter_->count_values(relation_, snapshot_, table_row_count_);
    }
    return has_row;
  }

 private:
  // The size that the nodes report has only committed changes.
  [[nodiscard]] uint64_t count_rows() const {
    const auto query = DistributedQuery::start_table_scan(relation_, snapshot_, {});
    uint64_t row_count = 0;
    for (Batch batch; query->fetch_batch(batch);) row_count += batch.row_count;
    return row_count;
  }

  void store_row(uint32_t row_index, TupleTableSlot* slot) {
    MemoryContextReset(row_context_);
    const MemoryContextScope scope(row_context_);
    converter_->store_row(batch_, row_index, slot);
    slot->tts_tableOid = RelationGetRelid(relation_);
    const int64_t hidden_value = std::get<int64_t>(batch_.columns.back().get_value(row_index));
    if (is_change_scan()) {
      static_assert(kIsDeletedAttribute == MaxTransactionIdAttributeNumber);
      set_slot_transactions(slot, FrozenTransactionId, hidden_value < 0 ? 1 : 0);
    } else {
      slot->tts_tid = make_item_pointer(hidden_value);
    }
  }

  // PostgreSQL keeps the whole sample in memory, where a heap table's wide values would be TOAST
  // pointers. Once such values have filled maintenance_work_mem, further ones are sampled as NULL.
  void limit_wide_values(TupleTableSlot* slot) {
    for (int index = 0; index < slot->tts_tupleDescriptor->natts; ++index) {
      if (slot->tts_isnull[index] || TupleDescAttr(slot->tts_tupleDescriptor, index)->attlen != -1)
        continue;
      const size_t byte_count = VARSIZE_ANY(DatumGetPointer(slot->tts_values[index]));
      if (byte_count <= BLCKSZ) continue;
      wide_sample_bytes_ += byte_count;
      slot->tts_isnull[index] =
          wide_sample_bytes_ > static_cast<size_t>(maintenance_work_mem) * 1024;
    }
  }

  // end_scan() releases the snapshot. After an error its resource owner does, before this object
  // is destroyed.
  Snapshot replace_owned_snapshot() {
    UnregisterSnapshot(std::exchange(handle_.owned_snapshot, nullptr));
    return handle_.owned_snapshot =
               call_postgres([] { return RegisterSnapshot(GetLatestSnapshot()); });
  }

  // During ALTER COLUMN TYPE only the slot has the types of the stored rows.
  void start_query(TupleDesc tuple_descriptor) {
    std::vector<ColumnSchema> columns = describe_columns(tuple_descriptor);
    converter_.emplace(columns);
    columns.push_back({.column_number = is_change_scan() ? kChangeSignColumn : kRowLocatorColumn});
    if (is_validation_scan(handle_.base, handle_.context->parent, tuple_descriptor)) {
      auto violations = start_violation_scan(relation_, snapshot_, columns);
      if (!violations || *violations != nullptr) report_earlier_duplicates();
      if (violations) {
        query_ = std::move(*violations);
        return;
      }
    }
    Snapshot snapshot = snapshot_;
    // A subscription searches for a row with a dirty snapshot, locks it, and repeats the scan if it
    // has changed. It need not wait for an undecided insertion, which may as well come later.
    if (snapshot->snapshot_type == SNAPSHOT_DIRTY) {
      snapshot->xmin = snapshot->xmax = InvalidTransactionId;
      snapshot = replace_owned_snapshot();
    }
    query_ = DistributedQuery::start_table_scan(relation_, snapshot, std::move(columns),
                                                sample_fraction_, /*emits_distinct_samples=*/false,
                                                changed_versions_.value_or(VersionRange()));
  }

  ScanHandle& handle_;
  Relation relation_;
  Snapshot snapshot_;
  MemoryContext row_context_;
  std::optional<RowConverter> converter_;
  std::unique_ptr<DistributedQuery> query_;
  std::optional<DistinctCounter> distinct_counter_;
  std::optional<VersionRange> changed_versions_;
  std::optional<BatchStore> blocks_;
  BlockNumber block_number_ = InvalidBlockNumber;
  Batch batch_;
  uint32_t row_index_ = 0;
  double sample_fraction_ = 1;
  double block_fraction_ = 1;
  double table_row_count_ = 0;
  size_t wide_sample_bytes_ = 0;
};

TableScan& get_scan(TableScanDesc descriptor) {
  return *reinterpret_cast<ScanHandle*>(descriptor)->scan;
}

void refuse_scan(Relation relation, const char* kind, const char* hint) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("distributed table \"%s\" does not support %s", RelationGetRelationName(relation),
                 kind),
          errhint("%s", hint));
}

TableScanDesc begin_scan(Relation relation, Snapshot snapshot, int key_count, ScanKeyData* /*keys*/,
                         ParallelTableScanDesc parallel_scan, uint32 flags) {
  if ((flags & SO_TYPE_ANALYZE) != 0) {
    snapshot = RegisterSnapshot(GetLatestSnapshot());
    flags |= SO_TEMP_SNAPSHOT;
  }
  if (key_count != 0 || parallel_scan != nullptr ||
      !(IsMVCCSnapshot(snapshot) || snapshot->snapshot_type == SNAPSHOT_DIRTY)) {
    refuse_scan(relation, "this kind of scan", "Create the table with USING heap.");
  }
  if ((flags & SO_TYPE_SEQSCAN) != 0) pgstat_count_heap_scan(relation);
  MemoryContext context =
      AllocSetContextCreate(CurrentMemoryContext, "mpp table scan", ALLOCSET_SMALL_SIZES);
  auto* handle = static_cast<ScanHandle*>(MemoryContextAllocZero(context, sizeof(ScanHandle)));
  handle->base.rs_rd = relation;
  handle->base.rs_snapshot = snapshot;
  handle->base.rs_flags = flags;
  handle->context = context;
  if ((flags & SO_TEMP_SNAPSHOT) != 0) handle->owned_snapshot = snapshot;
  handle->scan = call_cpp([&] { return make_in_context<TableScan>(context, *handle); });
  return &handle->base;
}

void end_scan(TableScanDesc descriptor) {
  const auto* handle = reinterpret_cast<ScanHandle*>(descriptor);
  Snapshot owned_snapshot = handle->owned_snapshot;
  MemoryContextDelete(handle->context);
  UnregisterSnapshot(owned_snapshot);
}

bool fetch_next_row(TableScanDesc descriptor, ScanDirection direction, TupleTableSlot* slot) {
  if (ScanDirectionIsBackward(direction)) {
    refuse_scan(descriptor->rs_rd, "backward scans", "Add ORDER BY to the cursor's query.");
  }
  return call_cpp([&] { return get_scan(descriptor).fetch_row(slot); });
}

// Unless the method chooses blocks, the whole table is one. BERNOULLI decides by a hash of the seed
// and the ctid.
bool begin_sampled_block(TableScanDesc descriptor, SampleScanState* state) {
  if (state->repeatable != nullptr) note_repeatable_sample();
  if (state->tsmroutine->NextSampleBlock != nullptr) {
    return call_cpp([&] { return get_scan(descriptor).begin_chosen_block(*state); });
  }
  if (get_scan(descriptor).is_started()) return false;
  call_cpp([&] {
    if (const auto request = find_change_request(*state))
      get_scan(descriptor).select_changes(*request, state->ss.ps.state->es_range_table);
  });
  return true;
}

bool fetch_sampled_row(TableScanDesc descriptor, SampleScanState* state, TupleTableSlot* slot) {
  if (state->tsmroutine->NextSampleBlock != nullptr)
    return call_cpp([&] { return get_scan(descriptor).fetch_chosen_row(*state, slot); });
  while (fetch_next_row(descriptor, ForwardScanDirection, slot)) {
    if (get_scan(descriptor).is_change_scan()) return true;
    const auto block = static_cast<BlockNumber>(hash_integer(get_row_locator(slot->tts_tid)));
    if (state->tsmroutine->NextSampleTuple(state, block, 1) != InvalidOffsetNumber) {
      // Makes the method finish the block.
      state->tsmroutine->NextSampleTuple(state, block, 1);
      return true;
    }
  }
  return false;
}

}  // namespace

void set_scan_callbacks(TableAmRoutine& routine) {
  routine.scan_begin = begin_scan;
  routine.scan_end = end_scan;
  routine.scan_rescan = [](TableScanDesc descriptor, ScanKeyData*, bool, bool, bool, bool) {
    get_scan(descriptor).restart();
  };
  routine.scan_getnextslot = fetch_next_row;
  routine.parallelscan_estimate = table_block_parallelscan_estimate;
  routine.parallelscan_initialize = table_block_parallelscan_initialize;
  routine.parallelscan_reinitialize = table_block_parallelscan_reinitialize;
  routine.scan_analyze_next_block = [](TableScanDesc descriptor, ReadStream* blocks) {
    return call_cpp([&] { return get_scan(descriptor).begin_sample(blocks); });
  };
  routine.scan_analyze_next_tuple = [](TableScanDesc descriptor, TransactionId,
                                       double* live_row_count, double*, TupleTableSlot* slot) {
    return call_cpp([&] { return get_scan(descriptor).fetch_sample_row(slot, *live_row_count); });
  };
  routine.scan_sample_next_block = begin_sampled_block;
  routine.scan_sample_next_tuple = fetch_sampled_row;
}

}  // namespace mpp
