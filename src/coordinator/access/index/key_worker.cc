#include "coordinator/access/index/key_worker.h"

#include <atomic>
#include <chrono>

#include "common/serialization.h"
#include "coordinator/access/index/index_code.h"
#include "coordinator/access/index/key_evaluator.h"
#include "coordinator/access/index/owner_evaluation.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"

extern "C" {
#include "access/parallel.h"
#include "access/sysattr.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "storage/shm_mq.h"
#include "tsearch/ts_cache.h"
#include "utils/guc.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// The processes that hold the slots may be waiting for this transaction.
constexpr std::chrono::seconds kWorkerSlotTimeout(60);
constexpr long kWorkerSlotPollMilliseconds = 10;
constexpr uint64 kChannelKey = 1;
constexpr size_t kQueueBytes = size_t{64} << 10;
constexpr size_t kBatchBytes = size_t{256} << 10;

// The session sends a Task, and then batches of rows, the last of which is empty. The worker
// answers each other batch with one of keys.
struct SharedChannel {
  alignas(MAXIMUM_ALIGNOF) char request_queue[kQueueBytes];
  alignas(MAXIMUM_ALIGNOF) char reply_queue[kQueueBytes];
  std::atomic<bool> has_worker_exited = false;
};

struct Task {
  Oid table_oid = InvalidOid;
  Oid index_oid = InvalidOid;
  // The rows have keys, which the worker compares with its own.
  bool is_verification = false;
  std::string searched_key;
  std::string transaction_writes;
};

struct RowBatch {
  std::vector<EncodedRow> rows;
};

// Returns false if the other process has detached.
bool send_message(shm_mq_handle* queue, std::string_view bytes) {
  return call_postgres([&] {
    return shm_mq_send(queue, bytes.size(), bytes.data(), false, true) == SHM_MQ_SUCCESS;
  });
}

// Returns nullopt if the other process has detached.
template <typename Message>
std::optional<Message> receive_message(shm_mq_handle* queue) {
  Size byte_count = 0;
  void* bytes = nullptr;
  if (call_postgres([&] { return shm_mq_receive(queue, &byte_count, &bytes, false); }) !=
      SHM_MQ_SUCCESS) {
    return std::nullopt;
  }
  return deserialize<Message>(std::string_view(static_cast<const char*>(bytes), byte_count));
}

// A value can point into a TOAST table that only this process can read.
std::string encode_values(TupleDesc descriptor, const Datum* values, const bool* nulls) {
  std::vector<Datum> plain_values(values, values + descriptor->natts);
  MinimalTuple tuple = call_postgres([&] {
    for (int position = 0; position < descriptor->natts; ++position) {
      if (!nulls[position] && TupleDescAttr(descriptor, position)->attlen == -1)
        plain_values[position] = PointerGetDatum(PG_DETOAST_DATUM_PACKED(values[position]));
    }
    return heap_form_minimal_tuple(descriptor, plain_values.data(), nulls, 0);
  });
  std::string bytes(reinterpret_cast<const char*>(tuple), tuple->t_len);
  pfree(tuple);
  for (int position = 0; position < descriptor->natts; ++position) {
    if (plain_values[position] != values[position]) pfree(DatumGetPointer(plain_values[position]));
  }
  return bytes;
}

TupleTableSlot* decode_values(std::string_view bytes, TupleTableSlot* slot) {
  call_postgres([&] {
    void* tuple = MemoryContextAlloc(slot->tts_mcxt, bytes.size());
    memcpy(tuple, bytes.data(), bytes.size());
    slot_getallattrs(ExecStoreMinimalTuple(static_cast<MinimalTuple>(tuple), slot, true));
  });
  return slot;
}

// The slot's descriptor is not counted, so the slot needs no release.
TupleTableSlot* make_row_slot(Relation table) {
  return call_postgres([&] {
    return MakeSingleTupleTableSlot(CreateTupleDescCopyConstr(table->rd_att), &TTSOpsMinimalTuple);
  });
}

// The index's own descriptor has the types that its access method stores.
TupleTableSlot* make_key_slot(Relation index) {
  return call_postgres([&] {
    auto* expressions = as<List>(read_index_definition(index, Anum_pg_index_indexprs));
    TupleDesc descriptor = CreateTemplateTupleDesc(index->rd_index->indnkeyatts);
    for (int position = 0; position < descriptor->natts; ++position) {
      Expr* key = get_index_key_expression(index, position, expressions);
      TupleDescInitEntry(descriptor, static_cast<AttrNumber>(position + 1), nullptr,
                         exprType(as_node(key)), -1, 0);
    }
    return MakeSingleTupleTableSlot(descriptor, &TTSOpsMinimalTuple);
  });
}

// The worker's side of a task.
class KeyProducer {
 public:
  KeyProducer(const Task& task, Relation table, Relation index)
      : task_(task),
        encoder_(table, index),
        keys_(index, *describe_conflict_rule(index), no_locators_),
        evaluator_(index) {
    if (!task.searched_key.empty()) keys_.add_row(encoder_.decode_key(0, task.searched_key));
  }

  RowBatch process_batch(const RowBatch& batch) {
    RowBatch reply;
    for (const EncodedRow& row : batch.rows) {
      if (has_found_conflict_) break;
      check_for_interrupts();
      const IndexRow* key =
          evaluator_.evaluate_key(encoder_.decode_columns(row.columns), row.locator);
      const MemoryContextScope scope(evaluator_.get_row_memory());
      if (key != nullptr && !keys_.can_conflict(*key)) key = nullptr;
      if (task_.is_verification) {
        verify_key(row, key);
      } else if (key != nullptr && is_requested(*key)) {
        reply.rows.push_back({row.locator, {}, encoder_.encode_key(*key)});
      }
      check_owner_evaluation();
    }
    return reply;
  }

 private:
  bool is_requested(const IndexRow& key) {
    if (task_.searched_key.empty()) return true;
    has_found_conflict_ = keys_.find_conflict(key) != nullptr;
    return has_found_conflict_;
  }

  // `key` is null if the row can have no conflict.
  void verify_key(const EncodedRow& row, const IndexRow* key) {
    const IndexRow session_key = row.key.empty() ? IndexRow{} : encoder_.decode_key(0, row.key);
    const bool has_session_key = !row.key.empty() && keys_.can_conflict(session_key);
    if (key == nullptr ? has_session_key
                       : !has_session_key || !keys_.are_keys_equal(*key, session_key)) {
      throw Error(sqlstate::kInsufficientPrivilege, "a new row has another key in the session");
    }
  }

  const Task& task_;
  const absl::flat_hash_set<int64_t> no_locators_;
  RowEncoder encoder_;
  ConflictIndex keys_;
  KeyEvaluator evaluator_;
  bool has_found_conflict_ = false;
};

// The session detaches early only when it aborts.
void run_task(shm_mq_handle* requests, shm_mq_handle* replies) {
  const std::optional<Task> task = receive_message<Task>(requests);
  if (!task) return;
  adopt_leader_writes(task->transaction_writes);
  const OpenRelation table(task->table_oid);
  const OpenRelation index(task->index_oid);
  evaluate_as_table_owner(table.get(), index.get(), [&] {
    KeyProducer producer(*task, table.get(), index.get());
    while (const std::optional<RowBatch> batch = receive_message<RowBatch>(requests)) {
      if (batch->rows.empty() || !send_message(replies, serialize(producer.process_batch(*batch))))
        break;
    }
  });
}

// The session's side of a task. After an error, the abort ends the worker and the parallel mode.
class KeyWorker {
 public:
  using KeyVisitor = absl::FunctionRef<void(const EncodedRow&)>;

  // `add_rows` runs in parallel mode, and calls add_row().
  static void run_task(Task task, Relation index, absl::FunctionRef<void(KeyWorker&)> add_rows,
                       KeyVisitor visit) {
    task.transaction_writes = export_transaction_writes();
    KeyWorker worker(visit);
    try {
      call_postgres([&] { worker.launch_process(index); });
      worker.send_request(serialize(task));
      add_rows(worker);
      worker.finish_task();
    } catch (const PostgresError& error) {
      // The worker sends no FATAL error, whose context could quote a row.
      if (error.get_info().sqlstate != sqlstate::kObjectNotInPrerequisiteState ||
          worker.channel_ == nullptr || !worker.channel_->has_worker_exited) {
        throw;
      }
      throw_error("57P01", "the worker that checks index \"{}\" was terminated",
                  RelationGetRelationName(index));
    }
  }

  void add_row(EncodedRow row) {
    batch_bytes_ += sizeof row + row.columns.size() + row.key.size();
    batch_.rows.push_back(std::move(row));
    if (batch_bytes_ >= kBatchBytes) send_batch();
  }

 private:
  explicit KeyWorker(KeyVisitor visit) : visit_(visit) {}

  // C-style code. Returns false if no slot or shared memory segment is free.
  bool try_launch_process() {
    EnterParallelMode();
    context_ = CreateParallelContext("pg_mpp", "mpp_key_worker_main", 1);
    shm_toc_estimate_chunk(&context_->estimator, sizeof(SharedChannel));
    shm_toc_estimate_keys(&context_->estimator, 1);
    // A worker restores the settings before it knows the session's temporary schema.
    const int settings_level = NewGUCNestLevel();
    if (std::string_view(TSCurrentConfig).starts_with("pg_temp")) {
      set_config_option("default_text_search_config", nullptr, PGC_USERSET, PGC_S_SESSION,
                        GUC_ACTION_SAVE, true, 0, false);
    }
    InitializeParallelDSM(context_);
    AtEOXact_GUC(false, settings_level);
    auto* channel = new (shm_toc_allocate(context_->toc, sizeof(SharedChannel))) SharedChannel;
    shm_toc_insert(context_->toc, kChannelKey, channel);
    shm_mq* request_queue = shm_mq_create(channel->request_queue, kQueueBytes);
    shm_mq* reply_queue = shm_mq_create(channel->reply_queue, kQueueBytes);
    shm_mq_set_sender(request_queue, MyProc);
    shm_mq_set_receiver(reply_queue, MyProc);
    // The check cannot do without the worker, unlike the plans for which this limit is meant.
    const int worker_limit = std::exchange(max_parallel_workers, max_worker_processes);
    PG_TRY();
    {
      LaunchParallelWorkers(context_);
    }
    PG_FINALLY();
    {
      max_parallel_workers = worker_limit;
    }
    PG_END_TRY();
    if (context_->nworkers_launched == 0) {
      DestroyParallelContext(context_);
      ExitParallelMode();
      return false;
    }
    channel_ = channel;
    requests_ = shm_mq_attach(request_queue, context_->seg, context_->worker[0].bgwhandle);
    replies_ = shm_mq_attach(reply_queue, context_->seg, context_->worker[0].bgwhandle);
    return true;
  }

  // C-style code.
  void launch_process(Relation index) {
    const auto deadline = std::chrono::steady_clock::now() + kWorkerSlotTimeout;
    PushActiveSnapshot(ActiveSnapshotSet() ? GetActiveSnapshot() : GetTransactionSnapshot());
    while (!try_launch_process()) {
      if (std::chrono::steady_clock::now() > deadline) {
        ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
                errmsg("no background worker slot is free for the check of index \"%s\"",
                       RelationGetRelationName(index)),
                errhint("Raise max_worker_processes (%d).", max_worker_processes));
      }
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                kWorkerSlotPollMilliseconds, PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    }
  }

  // Throws the worker's error. A worker that exits without a message signals the session before it
  // detaches, so WaitForParallelWorkersToFinish() alone can miss its end.
  void await_exit() {
    call_postgres([&] {
      WaitForBackgroundWorkerShutdown(context_->worker[0].bgwhandle);
      HandleParallelMessageInterrupt();
      WaitForParallelWorkersToFinish(context_);
    });
  }

  [[noreturn]] void report_early_exit() {
    await_exit();
    throw Error(sqlstate::kInternalError, "the worker of an index check has ended early");
  }

  void send_request(std::string_view bytes) {
    if (!send_message(requests_, bytes)) report_early_exit();
  }

  // The worker reads no batch before it has sent its last reply.
  void send_batch() {
    if (std::exchange(is_reply_pending_, !batch_.rows.empty())) {
      const std::optional<RowBatch> reply = receive_message<RowBatch>(replies_);
      if (!reply) report_early_exit();
      for (const EncodedRow& row : reply->rows) visit_(row);
    }
    send_request(serialize(std::exchange(batch_, {})));
    batch_bytes_ = 0;
  }

  void finish_task() {
    if (!batch_.rows.empty()) send_batch();
    send_batch();
    await_exit();
    channel_ = nullptr;
    call_postgres([&] {
      shm_mq_detach(requests_);
      shm_mq_detach(replies_);
      DestroyParallelContext(context_);
      ExitParallelMode();
      PopActiveSnapshot();
    });
  }

  const KeyVisitor visit_;
  ParallelContext* context_ = nullptr;
  SharedChannel* channel_ = nullptr;
  shm_mq_handle* requests_ = nullptr;
  shm_mq_handle* replies_ = nullptr;
  RowBatch batch_;
  size_t batch_bytes_ = 0;
  bool is_reply_pending_ = false;
};

}  // namespace

RowEncoder::RowEncoder(Relation table, Relation index)
    : row_slot_(make_row_slot(table)),
      key_slot_(make_key_slot(index)),
      is_column_used_(table->rd_att->natts) {
  call_postgres([&] {
    Bitmapset* numbers = nullptr;
    auto* expressions = as<List>(read_index_definition(index, Anum_pg_index_indexprs));
    for (int position = 0; position < index->rd_index->indnkeyatts; ++position)
      pull_varattnos(as_node(get_index_key_expression(index, position, expressions)), 1, &numbers);
    pull_varattnos(read_index_definition(index, Anum_pg_index_indpred), 1, &numbers);
    const auto is_used = [&](int number) {
      return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, numbers);
    };
    for (int position = 0; position < table->rd_att->natts; ++position)
      is_column_used_[position] = is_used(InvalidAttrNumber) || is_used(position + 1);
  });
}

std::string RowEncoder::encode_columns(TupleTableSlot* row) const {
  call_postgres([&] { slot_getallattrs(row); });
  bool nulls[MaxTupleAttributeNumber];
  for (size_t position = 0; position < is_column_used_.size(); ++position)
    nulls[position] = row->tts_isnull[position] || !is_column_used_[position];
  return encode_values(row_slot_->tts_tupleDescriptor, row->tts_values, nulls);
}

std::string RowEncoder::encode_key(const IndexRow& key) const {
  return encode_values(key_slot_->tts_tupleDescriptor, key.values, key.nulls);
}

TupleTableSlot* RowEncoder::decode_columns(std::string_view bytes) {
  return decode_values(bytes, row_slot_);
}

IndexRow RowEncoder::decode_key(int64_t locator, std::string_view bytes) {
  decode_values(bytes, key_slot_);
  return {locator, key_slot_->tts_values, key_slot_->tts_isnull};
}

int64_t visit_keys_in_worker(const KeyRequest& request,
                             absl::FunctionRef<void(const IndexRow&)> visit) {
  RowEncoder encoder(request.table, request.index);
  Task task{request.table->rd_id, request.index->rd_id};
  if (request.searched_key != nullptr)
    task.searched_key = encoder.encode_key(*request.searched_key);
  const CurrentRowsSnapshot snapshot;
  int64_t row_count = 0;
  const auto add_rows = [&](KeyWorker& worker) {
    visit_current_rows(request.table, snapshot, [&](TupleTableSlot* row) {
      ++row_count;
      const int64_t locator = get_row_locator(row->tts_tid);
      if (!request.is_skipped(locator)) worker.add_row({locator, encoder.encode_columns(row)});
    });
  };
  KeyWorker::run_task(std::move(task), request.index, add_rows, [&](const EncodedRow& row) {
    visit(encoder.decode_key(row.locator, row.key));
  });
  return row_count;
}

void verify_keys_in_worker(Relation table, Relation index, const std::vector<EncodedRow>& rows) {
  const auto add_rows = [&](KeyWorker& worker) {
    for (const EncodedRow& row : rows) worker.add_row(row);
  };
  KeyWorker::run_task({table->rd_id, index->rd_id, true}, index, add_rows,
                      [](const EncodedRow&) {});
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_key_worker_main(dsm_segment* segment, shm_toc* contents) {
  auto* channel =
      static_cast<mpp::SharedChannel*>(shm_toc_lookup(contents, mpp::kChannelKey, false));
  // It runs before PostgreSQL's handler, which detaches the segment.
  before_shmem_exit(
      [](int, Datum argument) {
        mpp::as<mpp::SharedChannel>(DatumGetPointer(argument))->has_worker_exited = true;
      },
      PointerGetDatum(channel));
  auto* request_queue = reinterpret_cast<shm_mq*>(channel->request_queue);
  auto* reply_queue = reinterpret_cast<shm_mq*>(channel->reply_queue);
  shm_mq_set_receiver(request_queue, MyProc);
  shm_mq_set_sender(reply_queue, MyProc);
  shm_mq_handle* requests = shm_mq_attach(request_queue, segment, nullptr);
  shm_mq_handle* replies = shm_mq_attach(reply_queue, segment, nullptr);
  mpp::call_cpp([&] { mpp::run_task(requests, replies); });
}
