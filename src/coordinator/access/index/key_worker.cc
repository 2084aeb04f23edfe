#include "coordinator/access/index/key_worker.h"

#include <absl/cleanup/cleanup.h>

#include <chrono>

#include "coordinator/access/index/index_code.h"
#include "coordinator/access/index/key_evaluator.h"
#include "coordinator/access/index/name_guard.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/query/analysis/postgres_tree.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "access/detoast.h"
#include "access/parallel.h"
#include "catalog/namespace.h"
#include "executor/executor.h"
#include "storage/buffile.h"
#include "storage/latch.h"
#include "storage/sharedfileset.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// The processes that hold the slots may be waiting for this transaction.
constexpr std::chrono::seconds kWorkerSlotTimeout(60);
constexpr long kWorkerSlotPollMilliseconds = 10;
constexpr uint64 kTaskKey = 1;
// The transaction's state, the searched key if there is one, and the rows.
constexpr const char* kInputFileName = "input";
constexpr const char* kOutputFileName = "output";

// In a shared memory segment, whose release deletes the files.
struct SharedTask {
  SharedFileSet files;
  Oid table_oid;
  Oid index_oid;
  bool has_searched_key;
  // Set by the worker if the output is incomplete, and the session must omit that schema.
  Oid shadowing_schema_oid;
};

// A sequence of byte strings, each with a locator. After an error, the abort closes the file.
class RecordFile {
 public:
  enum class Mode : uint8_t { kRead, kWrite };

  RecordFile(SharedTask& task, const char* name, Mode mode)
      : file_(call_postgres([&] {
          if (mode == Mode::kRead) return BufFileOpenFileSet(&task.files.fs, name, O_RDONLY, false);
          return BufFileCreateFileSet(&task.files.fs, name);
        })) {}

  void write_record(int64_t locator, std::string_view bytes) {
    const Header header{locator, bytes.size()};
    call_postgres([&] {
      BufFileWrite(file_, &header, sizeof header);
      BufFileWrite(file_, bytes.data(), bytes.size());
    });
  }

  void write_row(int64_t locator, TupleDesc descriptor, const Datum* values, const bool* nulls) {
    MinimalTuple tuple =
        call_postgres([&] { return heap_form_minimal_tuple(descriptor, values, nulls, 0); });
    write_record(locator, {reinterpret_cast<const char*>(tuple), tuple->t_len});
    pfree(tuple);
  }

  // A key can point into a TOAST table that only this process can read.
  void write_key(const IndexRow& key, TupleDesc descriptor) {
    Datum values[INDEX_MAX_KEYS];
    for (int position = 0; position < descriptor->natts; ++position) {
      const Datum value = key.values[position];
      values[position] =
          key.nulls[position] || TupleDescAttr(descriptor, position)->attlen != -1
              ? value
              : call_postgres([&] { return PointerGetDatum(PG_DETOAST_DATUM_PACKED(value)); });
    }
    write_row(key.locator, descriptor, values, key.nulls);
  }

  // Returns the bytes in the current memory context, or nullopt at the end of the file.
  std::optional<std::span<char>> read_record() {
    return call_postgres([&]() -> std::optional<std::span<char>> {
      if (BufFileReadMaybeEOF(file_, &header_, sizeof header_, true) == 0) return std::nullopt;
      auto* bytes = static_cast<char*>(palloc(header_.byte_count));
      BufFileReadExact(file_, bytes, header_.byte_count);
      return std::span(bytes, header_.byte_count);
    });
  }

  // Returns false at the end of the file. The next call frees the row.
  bool read_row(TupleTableSlot* slot) {
    const std::optional<std::span<char>> bytes = read_record();
    if (!bytes) return false;
    call_postgres([&] {
      slot_getallattrs(
          ExecStoreMinimalTuple(reinterpret_cast<MinimalTuple>(bytes->data()), slot, true));
    });
    return true;
  }

  // The locator of the last record that was read.
  [[nodiscard]] int64_t get_locator() const { return header_.locator; }

  void close_file() {
    call_postgres([&] { BufFileClose(file_); });
  }

 private:
  struct Header {
    int64_t locator = 0;
    size_t byte_count = 0;
  };

  BufFile* file_;
  Header header_;
};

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

void write_keys(SharedTask& task, Relation table, RecordFile& input) {
  const OpenRelation index(task.index_oid);
  TupleTableSlot* key_slot = make_key_slot(index.get());
  const absl::flat_hash_set<int64_t> no_locators;
  ConflictIndex searched_keys(index.get(), *describe_conflict_rule(index.get()), no_locators);
  if (task.has_searched_key && input.read_row(key_slot))
    searched_keys.add_row({0, key_slot->tts_values, key_slot->tts_isnull});
  KeyEvaluator evaluator(index.get());
  RecordFile output(task, kOutputFileName, RecordFile::Mode::kWrite);
  for (TupleTableSlot* row = make_row_slot(table); input.read_row(row);) {
    check_for_interrupts();
    const IndexRow* key = evaluator.evaluate_key(row, input.get_locator());
    if (key == nullptr || !searched_keys.can_conflict(*key)) continue;
    const MemoryContextScope scope(evaluator.get_row_memory());
    if (task.has_searched_key && searched_keys.find_conflict(*key) == nullptr) continue;
    output.write_key(*key, key_slot->tts_tupleDescriptor);
    if (task.has_searched_key) break;
  }
  output.close_file();
}

// PostgreSQL calls this for each message. A function that catches the refusal of a write would
// return another key than in the session.
void note_parallel_restriction(void* is_restricted) {
  if (geterrcode() == ERRCODE_INVALID_TRANSACTION_STATE) *as<bool>(is_restricted) = true;
}

std::optional<ShadowingObject> write_keys_privately(SharedTask& task, Relation table) {
  RecordFile input(task, kInputFileName, RecordFile::Mode::kRead);
  const std::span<char> transaction = *input.read_record();
  adopt_leader_writes({transaction.data(), transaction.size()});
  bool is_restricted = false;
  ErrorContextCallback callback{nullptr, note_parallel_restriction, &is_restricted};
  std::optional<ShadowingObject> shadowing_object;
  try {
    error_context_stack = &callback;
    const absl::Cleanup restore = [destination = std::exchange(whereToSendOutput, DestNone)] {
      whereToSendOutput = destination;
      error_context_stack = nullptr;
    };
    shadowing_object = run_with_name_guard(table, [&] {
      // Only the session knows which copies and views lack the transaction's writes.
      set_scoped_setting("mpp.enable_query_pushdown", "off");
      write_keys(task, table, input);
    });
  } catch (const Error& error) {
    if (!is_restricted) report_without_values(error);
  }
  if (is_restricted) {
    throw Error(sqlstate::kInsufficientPrivilege,
                fmt::format("cannot check the indexes of table \"{}\" with a function that changes "
                            "data or settings",
                            RelationGetRelationName(table)),
                "The function would do so for existing rows, which the role may not read.");
  }
  input.close_file();
  return shadowing_object;
}

void run_task(dsm_handle handle) {
  dsm_segment* segment = call_postgres([&] { return dsm_attach(handle); });
  if (segment == nullptr)
    throw Error(sqlstate::kObjectNotInPrerequisiteState, "the index check has ended");
  SharedTask& task = *as<SharedTask>(dsm_segment_address(segment));
  const OpenRelation table(task.table_oid);
  const std::optional<ShadowingObject> object = write_keys_privately(task, table.get());
  if (object && (!object->is_in_own_schema || object->schema_oid == task.shadowing_schema_oid)) {
    throw Error(sqlstate::kInsufficientPrivilege,
                fmt::format("cannot check the indexes of table \"{}\" with untrusted {}",
                            RelationGetRelationName(table.get()), object->description),
                "A function of an index finds it by a name that another role's object has too, and "
                "its owner may not read all rows.",
                "Remove its schema from search_path, rename it, or give it to the table's owner.");
  }
  task.shadowing_schema_oid = object ? object->schema_oid : InvalidOid;
  call_postgres([&] { dsm_detach(segment); });
}

// C-style code. Returns false if no slot or shared memory segment is free. An abort ends the worker
// and the parallel mode.
bool try_run_worker(dsm_handle handle) {
  EnterParallelMode();
  ParallelContext* context = CreateParallelContext("pg_mpp", "mpp_key_worker_main", 1);
  shm_toc_estimate_chunk(&context->estimator, sizeof handle);
  shm_toc_estimate_keys(&context->estimator, 1);
  InitializeParallelDSM(context);
  void* argument = shm_toc_allocate(context->toc, sizeof handle);
  shm_toc_insert(context->toc, kTaskKey, memcpy(argument, &handle, sizeof handle));
  // The check cannot do without the worker, unlike the plans for which this limit is meant.
  const int worker_limit = std::exchange(max_parallel_workers, max_worker_processes);
  PG_TRY();
  {
    LaunchParallelWorkers(context);
  }
  PG_FINALLY();
  {
    max_parallel_workers = worker_limit;
  }
  PG_END_TRY();
  const bool is_launched = context->nworkers_launched > 0;
  WaitForParallelWorkersToFinish(context);
  DestroyParallelContext(context);
  ExitParallelMode();
  return is_launched;
}

void run_worker(dsm_handle handle, Relation index) {
  const auto deadline = std::chrono::steady_clock::now() + kWorkerSlotTimeout;
  call_postgres([&] {
    PushActiveSnapshot(ActiveSnapshotSet() ? GetActiveSnapshot() : GetTransactionSnapshot());
    while (!try_run_worker(handle)) {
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
    PopActiveSnapshot();
  });
}

void remove_from_search_path(Oid removed_oid) {
  set_scoped_setting("search_path", call_postgres([&] {
                       StringInfo path = makeStringInfo();
                       foreach_oid(oid, fetch_search_path(true)) {
                         if (oid == removed_oid || isTempNamespace(oid)) continue;
                         appendStringInfo(path, "%s%s", path->len > 0 ? ", " : "",
                                          quote_identifier(get_namespace_name(oid)));
                       }
                       return path->data;
                     }));
}

// Returns the number of rows.
int64_t write_input(SharedTask& task, const KeyRequest& request, TupleDesc key_descriptor) {
  RecordFile input(task, kInputFileName, RecordFile::Mode::kWrite);
  input.write_record(0, export_transaction_writes());
  if (request.searched_key != nullptr) input.write_key(*request.searched_key, key_descriptor);
  int64_t row_count = 0;
  visit_current_rows(request.table, [&](TupleTableSlot* row) {
    ++row_count;
    const int64_t locator = get_row_locator(row->tts_tid);
    if (request.is_skipped(locator)) return;
    call_postgres([&] { slot_getallattrs(row); });
    input.write_row(locator, row->tts_tupleDescriptor, row->tts_values, row->tts_isnull);
  });
  input.close_file();
  return row_count;
}

}  // namespace

int64_t visit_keys_in_worker(const KeyRequest& request,
                             absl::FunctionRef<void(const IndexRow&)> visit) {
  dsm_segment* segment = call_postgres([] { return dsm_create(sizeof(SharedTask), 0); });
  SharedTask& task = *new (dsm_segment_address(segment)) SharedTask{
      {}, request.table->rd_id, request.index->rd_id, request.searched_key != nullptr, InvalidOid};
  call_postgres([&] { SharedFileSetInit(&task.files, segment); });
  TupleTableSlot* key = make_key_slot(request.index);
  const int64_t row_count = write_input(task, request, key->tts_tupleDescriptor);

  // After an error, the abort restores search_path.
  const int settings_level = NewGUCNestLevel();
  while (run_worker(dsm_segment_handle(segment), request.index),
         task.shadowing_schema_oid != InvalidOid) {
    remove_from_search_path(task.shadowing_schema_oid);
  }
  AtEOXact_GUC(false, settings_level);

  RecordFile output(task, kOutputFileName, RecordFile::Mode::kRead);
  while (output.read_row(key)) {
    check_for_interrupts();
    visit({output.get_locator(), key->tts_values, key->tts_isnull});
  }
  output.close_file();
  call_postgres([&] { dsm_detach(segment); });
  return row_count;
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_key_worker_main(dsm_segment* /*segment*/, shm_toc* contents) {
  const auto* handle = static_cast<dsm_handle*>(shm_toc_lookup(contents, mpp::kTaskKey, false));
  mpp::call_cpp([&] { mpp::run_task(*handle); });
}
