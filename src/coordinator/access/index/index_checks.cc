#include "coordinator/access/index/index_checks.h"

#include <absl/cleanup/cleanup.h>

#include <chrono>
#include <map>

#include "coordinator/access/index/index_code.h"
#include "coordinator/access/index/key_evaluator.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/session_memory.h"
#include "coordinator/session_state/transaction_local.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "access/genam.h"
#include "access/sysattr.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "optimizer/paths.h"
#include "parser/parse_relation.h"
#include "storage/lmgr.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

// The costs of loading a table.
constexpr std::chrono::duration<double, std::micro> kLoadTimePerRow(1.5);
constexpr double kEstimatedBytesPerRow = 400;
// A table without statistics may be large.
constexpr int kMinGroupLoadCount = 4;

// Frees what the functions of an index allocate for one row.
class TemporaryMemory {
 public:
  TemporaryMemory() : parent_(MemoryContextSwitchTo(context_)) {}
  TemporaryMemory(const TemporaryMemory&) = delete;
  ~TemporaryMemory() {
    MemoryContextSwitchTo(parent_);
    // After an error, the abort releases the executors in it.
    if (std::uncaught_exceptions() == 0) MemoryContextDelete(context_);
  }

 private:
  MemoryContext context_ = make_memory_context(CurrentMemoryContext);
  MemoryContext parent_;
};

// A query computes the virtual columns of a whole row, whereas an index sees them as NULL.
bool has_virtual_row_key(Relation table, Relation index) {
  if (table->rd_att->constr == nullptr || !table->rd_att->constr->has_generated_virtual)
    return false;
  return std::ranges::any_of(
      std::array{Anum_pg_index_indexprs, Anum_pg_index_indpred}, [&](int attribute) {
        return has_descendant(
            call_postgres([&] { return read_index_definition(index, attribute); }),
            [](Node* node, Index) { return IsA(node, Var) && as<Var>(node)->varattno == 0; });
      });
}

[[noreturn]] void report_conflict(Relation table, Relation index, const IndexRow& row,
                                  const IndexRow& other_row, DuplicateKeyAction action) {
  if (!index->rd_index->indisexclusion)
    report_unique_violation(table, index, row.values, row.nulls, action);
  call_postgres([&] {
    // Null if the user may not read the key columns.
    const char* key = BuildIndexValueDescription(index, row.values, row.nulls);
    const char* other_key = BuildIndexValueDescription(index, other_row.values, other_row.nulls);
    const char* name = RelationGetRelationName(index);
    if (action == DuplicateKeyAction::kReportIndexBuild) {
      ereport(ERROR, errcode(ERRCODE_EXCLUSION_VIOLATION),
              errmsg("could not create exclusion constraint \"%s\"", name),
              key != nullptr ? errdetail("Key %s conflicts with key %s.", other_key, key)
                             : errdetail("Key conflicts exist."),
              errtableconstraint(table, name));
    }
    ereport(ERROR, errcode(ERRCODE_EXCLUSION_VIOLATION),
            errmsg("conflicting key value violates exclusion constraint \"%s\"", name),
            key != nullptr ? errdetail("Key %s conflicts with existing key %s.", key, other_key)
                           : errdetail("Key conflicts with existing key."),
            errtableconstraint(table, name));
  });
  pg_unreachable();
}

// C-style code. Returns the condition for the index's rows in the group of `key`.
Expr* make_group_filter(Relation index, const IndexInfo& definition, const ConflictRule& rule,
                        const IndexRow& key) {
  List* conditions = NIL;
  for (const ConflictRule::Equality& equality : rule.equalities) {
    const int position = equality.position;
    const Oid collation_oid = index->rd_indcollation[position];
    Expr* column = canonicalize_ec_expression(
        get_index_key_expression(index, position, definition.ii_Expressions),
        index->rd_opcintype[position], collation_oid);
    if (key.nulls[position]) {
      NullTest* test = makeNode(NullTest);
      test->arg = column;
      conditions = lappend(conditions, test);
      continue;
    }
    const Oid type_oid = exprType(as_node(column));
    Const* value = makeConst(type_oid, -1, collation_oid, get_typlen(type_oid),
                             key.values[position], false, get_typbyval(type_oid));
    conditions = lappend(conditions, make_opclause(equality.equality_operator, BOOLOID, false,
                                                   column, &value->xpr, InvalidOid, collation_oid));
  }
  List* predicate = definition.ii_Predicate;
  if (predicate == NIL || definition.ii_Expressions == NIL)
    return make_ands_explicit(list_concat(conditions, predicate));
  // An expression may fail for the rows that are not in the index.
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = make_ands_explicit(predicate);
  branch->result = make_ands_explicit(conditions);
  CaseExpr* guarded = makeNode(CaseExpr);
  guarded->casetype = BOOLOID;
  guarded->args = lappend(NIL, branch);
  guarded->defresult = as<Expr>(makeBoolConst(false, false));
  return &guarded->xpr;
}

// C-style code. The query for the rows' ctids needs no privilege, and has no row security.
QueryDesc* start_row_search(Relation table, Expr* filter, Snapshot snapshot) {
  ParseNamespaceItem* item = addRangeTableEntryForRelation(make_parsestate(nullptr), table,
                                                           AccessShareLock, nullptr, false, true);
  item->p_perminfo->requiredPerms = ACL_NO_RIGHTS;
  Var* ctid = makeVar(1, SelfItemPointerAttributeNumber, TIDOID, -1, InvalidOid, 0);
  Query* query = make_single_entry_query(item->p_rte, item->p_perminfo, lappend(NIL, ctid));
  query->jointree->quals = as_node(filter);
  QueryDesc* search = CreateQueryDesc(pg_plan_query(query, "", 0, nullptr), "", snapshot,
                                      InvalidSnapshot, None_Receiver, nullptr, nullptr, 0);
  ExecutorStart(search, 0);
  return search;
}

bool fit_keys_in_memory(double row_count) {
  return row_count * kEstimatedBytesPerRow <
         static_cast<double>(get_session_memory_budget().get_limit_bytes());
}

// Adds the key of an existing row, and throws if it has a conflict.
void add_existing_key(Relation table, Relation index, ConflictIndex& rows, const IndexRow& key,
                      DuplicateKeyAction action) {
  if (!rows.can_conflict(key)) return;
  const IndexRow* other_row = rows.find_conflict(key);
  if (other_row != nullptr) report_conflict(table, index, key, *other_row, action);
  rows.add_row(key);
}

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. A role that may not read those must not be able to choose the code that receives
// them.
void check_role_may_evaluate_rows(Relation table, Relation index, const ConflictRule& rule) {
  if (call_postgres([&] { return can_role_read_table(GetUserId(), table); }) ||
      (!has_interpreted_comparison(index, rule) && !has_name_lookup(index))) {
    return;
  }
  throw Error(sqlstate::kInsufficientPrivilege,
              fmt::format("permission denied to check index \"{}\" of table \"{}\"",
                          RelationGetRelationName(index), RelationGetRelationName(table)),
              "The role may not read all rows, and the index has a function that looks up names "
              "when it runs.",
              "Give the index's functions a SQL-standard body (RETURN ...), index a generated "
              "column instead, or grant SELECT on the table.");
}

// Keeps the values of rows that the role may not read out of the messages to the client.
class HiddenValueScope {
 public:
  explicit HiddenValueScope(Relation table) {
    if (call_postgres([&] { return can_read_all_rows(RelationGetRelid(table)); })) return;
    settings_level_ = NewGUCNestLevel();
    // The plans of debug_print_plan and the notices of functions can contain values.
    set_scoped_setting("client_min_messages", "error");
  }
  HiddenValueScope(const HiddenValueScope&) = delete;
  ~HiddenValueScope() {
    // After an error, the abort restores the setting.
    if (settings_level_ > 0 && std::uncaught_exceptions() == 0)
      AtEOXact_GUC(false, settings_level_);
  }

  auto hide_errors(auto evaluate) const {
    try {
      return evaluate();
    } catch (const Error& error) {
      if (settings_level_ == 0 || !is_evaluation_error(error)) throw;
      report_without_values(error);
    }
  }

 private:
  int settings_level_ = 0;
};

// Evaluates rows of the table in the session, and adds their keys to a ConflictIndex.
class RowLoader {
 public:
  // The row with `skipped_locator` is not added.
  RowLoader(Relation table, Relation index, ConflictIndex& rows, DuplicateKeyAction action,
            int64_t skipped_locator = 0)
      : hidden_values_(table),
        table_(table),
        index_(index),
        rows_(rows),
        action_(action),
        skipped_(skipped_locator),
        evaluator_(index) {}

  void load_table() {
    visit_current_rows(table_, CurrentRowsSnapshot(), [&](TupleTableSlot* row) { add_row(row); });
  }

  void load_group(const IndexRow& key) {
    const std::vector<int64_t> locators =
        hidden_values_.hide_errors([&] { return find_group(key); });
    if (locators.empty()) return;
    get_row_cache(table_).request_rows(locators, {});
    TupleTableSlot* row = call_postgres([&] { return table_slot_create(table_, nullptr); });
    for (const int64_t locator : locators) {
      check_for_interrupts();
      RowCache& cache = get_row_cache(table_);
      cache.store_row(cache.load_row(locator), locator, row);
      add_row(row);
    }
    call_postgres([&] { ExecDropSingleTupleTableSlot(row); });
  }

 private:
  std::vector<int64_t> find_group(const IndexRow& key) const {
    const CurrentRowsSnapshot snapshot;
    std::vector<int64_t> locators;
    call_postgres([&] {
      PushActiveSnapshot(snapshot.get());
      Expr* filter = make_group_filter(index_, evaluator_.get_definition(), rows_.get_rule(), key);
      QueryDesc* search = start_row_search(table_, copy_node(filter), snapshot.get());
      for (TupleTableSlot* row = nullptr; row = ExecProcNode(search->planstate), !TupIsNull(row);) {
        bool is_null = false;
        locators.push_back(get_row_locator(*DatumGetItemPointer(slot_getattr(row, 1, &is_null))));
      }
      ExecutorFinish(search);
      ExecutorEnd(search);
      FreeQueryDesc(search);
      PopActiveSnapshot();
    });
    return locators;
  }

  void add_row(TupleTableSlot* row) {
    const int64_t locator = get_row_locator(row->tts_tid);
    if (locator == skipped_) return;
    const IndexRow* key =
        hidden_values_.hide_errors([&] { return evaluator_.evaluate_key(row, locator); });
    const MemoryContextScope scope(evaluator_.get_row_memory());
    if (key != nullptr) add_existing_key(table_, index_, rows_, *key, action_);
  }

  const HiddenValueScope hidden_values_;
  Relation table_;
  Relation index_;
  ConflictIndex& rows_;
  const DuplicateKeyAction action_;
  const int64_t skipped_;
  KeyEvaluator evaluator_;
};

// What the transaction knows about one storage since it has locked the table.
class CheckedTable {
 public:
  explicit CheckedTable(std::shared_ptr<const TableDescriptor> table) : table_(std::move(table)) {}

  void note_use() { last_user_id_ = std::max(last_user_id_, GetCurrentSubTransactionId()); }
  [[nodiscard]] bool is_used_since(SubTransactionId id) const { return last_user_id_ >= id; }

  void note_removal(CommandId command_id, int64_t locator) {
    // A command does not remove the rows that it has written itself.
    if (std::exchange(last_removal_command_id_, command_id) != command_id) resolve_new_rows();
    removed_locators_.insert(locator);
  }

  void check_row(Relation table, Relation index, const IndexRow& row) {
    IndexState& state = get_state(index);
    if (!state.rows->can_conflict(row)) return;
    load_candidates(table, index, state, row, true);
    if (const IndexRow* other_row = state.rows->find_conflict(row); other_row == nullptr) {
      new_rows_.push_back(&state.rows->add_row(row));
    } else if (other_row->locator != resolve_locator(row.locator)) {
      // COPY writes many rows before it checks the first, so a row may have been loaded itself.
      report_conflict(table, index, row, *other_row, DuplicateKeyAction::kReportViolation);
    }
  }

  std::optional<int64_t> find_conflict(Relation table, Relation index, const IndexRow& key) {
    IndexState& state = get_state(index);
    load_candidates(table, index, state, key, false);
    const IndexRow* row = state.rows->find_conflict(key);
    if (row == nullptr) return std::nullopt;
    return resolve_locator(row->locator);
  }

 private:
  struct IndexState {
    std::optional<ConflictIndex> rows;
    // Otherwise `rows` has only its marked groups.
    bool is_complete = false;
    int group_load_count = 0;
    std::chrono::nanoseconds group_load_time{};
  };

  IndexState& get_state(Relation index) {
    IndexState& state = indexes_[RelationGetRelid(index)];
    if (!state.rows) discard_keys(index, state);
    return state;
  }

  void discard_keys(Relation index, IndexState& state) {
    if (state.rows) resolve_new_rows();
    state.rows.emplace(index, *describe_conflict_rule(index), removed_locators_);
    state.is_complete = false;
  }

  [[nodiscard]] int64_t resolve_locator(int64_t locator) const {
    return get_write_buffers().resolve_item_pointer(*table_, make_item_pointer(locator));
  }

  void resolve_new_rows() {
    for (IndexRow* row : std::exchange(new_rows_, {})) row->locator = resolve_locator(row->locator);
  }

  // Reads the rows that can conflict with `row`. Once the scans for single groups have cost about
  // as much as loading the table, does that instead.
  void load_candidates(Relation table, Relation index, IndexState& state, const IndexRow& row,
                       bool is_row_written) {
    check_role_may_evaluate_rows(table, index, state.rows->get_rule());
    if (state.is_complete || state.rows->is_group_marked(row)) return;
    const int64_t own_locator = is_row_written ? resolve_locator(row.locator) : 0;
    const double row_count = table->rd_rel->reltuples;
    const bool loads_table =
        state.rows->get_rule().equalities.empty() || has_virtual_row_key(table, index) ||
        (state.group_load_count >= kMinGroupLoadCount &&
         state.group_load_time > row_count * kLoadTimePerRow && fit_keys_in_memory(row_count));
    if (loads_table) discard_keys(index, state);
    RowLoader loader(table, index, *state.rows, DuplicateKeyAction::kReportViolation, own_locator);
    if (loads_table) {
      loader.load_table();
      state.is_complete = true;
    } else {
      const auto start_time = std::chrono::steady_clock::now();
      loader.load_group(row);
      state.group_load_time += std::chrono::steady_clock::now() - start_time;
      ++state.group_load_count;
      state.rows->mark_group(row);
    }
  }

  const std::shared_ptr<const TableDescriptor> table_;
  SubTransactionId last_user_id_ = TopSubTransactionId;
  absl::flat_hash_set<int64_t> removed_locators_;
  CommandId last_removal_command_id_ = InvalidCommandId;
  // The rows of `indexes_` whose locators are provisional.
  std::vector<IndexRow*> new_rows_;
  std::map<Oid, IndexState> indexes_;
};

// A caller keeps its own reference, because an index's function may abort a subtransaction.
struct CheckedTables : std::map<StorageId, std::shared_ptr<CheckedTable>> {
  void discard_subtransaction(SubTransactionId first_id) {
    std::erase_if(*this, [&](const auto& entry) { return entry.second->is_used_since(first_id); });
  }
};

TransactionLocal<CheckedTables> checked_tables;

// Returns null if the table has no checked index.
std::shared_ptr<CheckedTable> lock_table(Relation table) {
  if (!has_checked_index(table)) return nullptr;
  const std::shared_ptr<const TableDescriptor> descriptor = describe_table(table);
  const StorageId storage_id = descriptor->schema.storage_id;
  if (!checked_tables->contains(storage_id)) {
    // The keys are valid only under the lock, which a cursor that fails would release.
    const absl::Cleanup restore_owner =
        [owner = std::exchange(CurrentResourceOwner, CurTransactionResourceOwner)] {
          CurrentResourceOwner = owner;
        };
    call_postgres(
        [&] { LockDatabaseObject(RelationRelationId, RelationGetRelid(table), 0, ExclusiveLock); });
    (*checked_tables)[storage_id] = std::make_shared<CheckedTable>(descriptor);
  }
  (*checked_tables)[storage_id]->note_use();
  return (*checked_tables)[storage_id];
}

}  // namespace

bool has_checked_index(Relation table) {
  return table->rd_rel->relhasindex && is_distributed_table(table) &&
         describe_table(table)->has_checked_index;
}

bool lock_checked_table(Relation table) { return lock_table(table) != nullptr; }

bool try_lock_checked_table(Relation table) {
  return !has_checked_index(table) || call_postgres([&] {
    return ConditionalLockDatabaseObject(RelationRelationId, RelationGetRelid(table), 0,
                                         ExclusiveLock);
  });
}

void lock_checked_tables(const EState& executor) {
  if ((executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
  foreach_ptr(ResultRelInfo, target, executor.es_opened_result_relations) {
    lock_table(target->ri_RelationDesc);
  }
  if (executor.es_rowmarks == nullptr) return;
  for (const ExecRowMark* mark : std::span(executor.es_rowmarks, executor.es_range_table_size)) {
    if (mark != nullptr && mark->markType <= ROW_MARK_SHARE && mark->waitPolicy == LockWaitBlock) {
      lock_table(mark->relation);
    }
  }
}

bool note_removed_version(Relation table, CommandId command_id, int64_t locator) {
  const std::shared_ptr<CheckedTable> checked_table = lock_table(table);
  if (checked_table) checked_table->note_removal(command_id, locator);
  return checked_table != nullptr;
}

void check_new_row(Relation table, Relation index, const IndexRow& row) {
  const TemporaryMemory memory;
  lock_table(table)->check_row(table, index, row);
}

std::optional<int64_t> find_conflicting_row(Relation table, Relation index, const IndexRow& key) {
  const TemporaryMemory memory;
  return lock_table(table)->find_conflict(table, index, key);
}

void validate_checked_index(Relation table, Relation index) {
  // Otherwise the statement is refused, or builds the index again, when it ends.
  std::optional<ConflictRule> rule = describe_conflict_rule(index);
  if (!rule || (is_checked_index(index->rd_indextuple) &&
                describe_table(table)->placement != Placement::kReplicated)) {
    return;
  }
  const absl::flat_hash_set<int64_t> no_locators;
  ConflictIndex rows(index, std::move(*rule), no_locators);
  RowLoader(table, index, rows, DuplicateKeyAction::kReportIndexBuild).load_table();
}

}  // namespace mpp
