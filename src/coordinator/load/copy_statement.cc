#include "coordinator/load/copy_statement.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include "common/url.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/load/copy_output.h"
#include "coordinator/load/copy_plan.h"
#include "coordinator/load/encoded_output.h"
#include "coordinator/load/file_input.h"
#include "coordinator/load/parallel_copy.h"
#include "coordinator/load/parquet_pushdown.h"
#include "coordinator/load/program_outputs.h"
#include "coordinator/load/result_rows.h"
#include "coordinator/load/row_reader.h"
#include "coordinator/load/source_nodes.h"
#include "coordinator/load/spooled_input.h"
#include "coordinator/load/store_servers.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_objects.h"
#include "postgres/settings.h"

extern "C" {
#include "access/sysattr.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "commands/defrem.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_coerce.h"
#include "parser/parse_collate.h"
#include "parser/parse_expr.h"
#include "parser/parse_relation.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

constexpr std::string_view kNodesOptionName = "on_nodes";
constexpr std::string_view kInputCountOptionName = "input_count";
constexpr std::string_view kPartsOptionName = "parts";

int chunk_bytes;

class CopyFeeder;
// Of the innermost COPY; PostgreSQL's callback has no argument.
CopyFeeder* current_feeder;

// Supplies the bytes that PostgreSQL parses.
class CopyFeeder {
 public:
  // `node_inputs` is empty and `files` is null if PostgreSQL has opened the input.
  CopyFeeder(CopyFromState state, CopyFormat format, NodeInputs& node_inputs, FileInput* files)
      : state_(state), format_(std::move(format)), node_inputs_(node_inputs), files_(files) {
    if (node_inputs.sources.empty())
      input_.emplace(state, read_for_postgres, files, format_.file_format);
    state->data_source_cb = read_for_postgres;
  }

  static int read_for_postgres(void* buffer, int /*min_count*/, int max_count) {
    return call_cpp([&] {
      return static_cast<int>(current_feeder->read_bytes(static_cast<char*>(buffer), max_count));
    });
  }

  // `reject_table` may be null.
  uint64_t run_copy(RejectTable* reject_table) {
    std::optional<RowReader> reader;
    if (reject_table != nullptr || format_.file_format == FileFormat::kJsonLines)
      reader.emplace(state_, format_, reject_table, std::bind_front(&CopyFeeder::locate_row, this));
    CopyFeeder* const enclosing_feeder = std::exchange(current_feeder, this);
    const absl::Cleanup restore_feeder = [=] { current_feeder = enclosing_feeder; };
    const CommandId command_id = call_postgres([] { return GetCurrentCommandId(false); });
    const uint64_t postgres_row_count = call_postgres([this] {
      ErrorContextCallback callback{error_context_stack, describe_source, this};
      error_context_stack = &callback;
      uint64_t row_count = 0;
      run_with_statement_snapshot([&] { row_count = CopyFrom(state_); });
      error_context_stack = callback.previous;
      return row_count;
    });
    // If PostgreSQL inserts the rows one by one, it does not tell the access method of their end.
    get_write_buffers().complete_statement(command_id, false);
    if (input_) input_->skip_remainder();
    if (parallel_copy_ && !parallel_copy_->get_row_count()) {
      throw Error(sqlstate::kBadCopyFileFormat, "the COPY input ends within a line");
    }
    const uint64_t node_row_count = parallel_copy_ ? *parallel_copy_->get_row_count() : 0;
    call_postgres([&] {
      ereport(DEBUG1, errmsg("COPY loaded " UINT64_FORMAT
                             " rows parsed by the data nodes and " UINT64_FORMAT
                             " rows parsed by the coordinator",
                             node_row_count, postgres_row_count));
    });
    return postgres_row_count + node_row_count;
  }

 private:
  void locate_row(RejectedRow& row) const {
    row.file = files_ != nullptr ? files_->locate_line(row.line_number)
               : input_ ? state_->filename
                        : node_inputs_.sources[parallel_copy_->get_current_source()].text.c_str();
  }

  static void describe_source(void* argument) {
    const auto* feeder = static_cast<CopyFeeder*>(argument);
    if (feeder->files_ != nullptr && !feeder->state_->relname_only) {
      uint64_t line_number = feeder->state_->cur_lineno;
      if (const char* path = feeder->files_->locate_line(line_number)) {
        errcontext("file \"%s\", %s " UINT64_FORMAT, path,
                   feeder->format_.file_format == FileFormat::kParquet ? "row" : "line",
                   line_number);
      }
    }
    const auto& copy = feeder->parallel_copy_;
    if (!copy || copy->get_current_source() == kSessionInputIndex || feeder->state_->relname_only)
      return;
    errcontext("%s", feeder->node_inputs_.describe_source(copy->get_current_source()).c_str());
  }

  // Returns the size below which the session parses an input itself. A plan costs messages to all
  // nodes, although the rows may belong to only a few. It also waits several times for the slowest
  // executor, which takes longer among more nodes.
  static size_t get_min_parallel_byte_count() {
    constexpr size_t kNodesPerChunk = 8;
    constexpr size_t kMaxChunkCount = 8;
    return chunk_bytes * std::clamp<size_t>(get_node_count() / kNodesPerChunk, 1, kMaxChunkCount);
  }

  // Every parser opens a stream to every node, so an input of a few chunks gets few parsers.
  // Returns nullopt for a longer input, which all nodes parse.
  std::optional<uint32_t> choose_parser_count() {
    constexpr size_t kMaxParserCount = 3;
    const size_t bytes_per_parser = size_t{3} * chunk_bytes;
    if (!input_ || input_->fill_string(bytes_, kMaxParserCount * bytes_per_parser))
      return std::nullopt;
    return 1 + bytes_.size() / bytes_per_parser;
  }

  // Runs at PostgreSQL's first read, after its own checks and BEFORE STATEMENT triggers.
  void start_input() {
    constexpr size_t kParquetCompressionRatio = 4;
    const bool is_parquet = format_.file_format == FileFormat::kParquet;
    const size_t min_byte_count = get_min_parallel_byte_count();
    if (!input_ ||
        (is_parquet ? files_->get_file_byte_count() * kParquetCompressionRatio >= min_byte_count
                    : input_->fill_string(bytes_, min_byte_count))) {
      const std::optional<uint32_t> parser_count =
          is_parquet ? std::nullopt : choose_parser_count();
      if (std::optional<QueryPlan> plan =
              plan_copy(state_, format_, node_inputs_, chunk_bytes, parser_count)) {
        parallel_copy_.emplace(state_, std::move(*plan), input_ ? &*input_ : nullptr,
                               std::exchange(bytes_, {}), files_, node_inputs_);
        return;
      }
    }
    if (format_.has_byte_order_mark && bytes_.starts_with(kByteOrderMark))
      offset_ = kByteOrderMark.size();
  }

  size_t read_bytes(char* buffer, size_t capacity) {
    // An error from here on has nothing to do with PostgreSQL's current line.
    state_->relname_only = true;
    if (!std::exchange(is_started_, true)) start_input();
    if (parallel_copy_ && offset_ == bytes_.size()) {
      bytes_ = parallel_copy_->fetch_deferred_lines();
      offset_ = 0;
    }
    state_->relname_only = false;
    size_t byte_count = bytes_.copy(buffer, capacity, offset_);
    offset_ += byte_count;
    if (byte_count == 0 && !parallel_copy_) byte_count = input_->read_bytes(buffer, capacity);
    // PostgreSQL adds the result to this field and publishes it as the progress.
    state_->bytes_processed = std::max(input_ ? input_->get_byte_count() : 0,
                                       parallel_copy_ ? parallel_copy_->get_byte_count() : 0) -
                              byte_count;
    return byte_count;
  }

  CopyFromState state_;
  const CopyFormat format_;
  NodeInputs& node_inputs_;
  FileInput* files_;
  std::optional<CopyInput> input_;
  std::optional<ParallelCopy> parallel_copy_;
  bool is_started_ = false;
  std::string bytes_;
  size_t offset_ = 0;
};

// The options of COPY that PostgreSQL does not know.
struct NodeOptions {
  bool is_on_nodes = false;
  std::optional<int> input_count;
  std::optional<int> part_count;
  // ON_NODES for a URL without {node_index}: whether the nodes take the matching objects as parts.
  std::optional<bool> reads_objects;
};

// C-style code, as are the functions below. Returns the other options.
List* extract_node_options(const CopyStmt& statement, NodeOptions& node_options) {
  List* other_options = NIL;
  foreach_node(DefElem, option, statement.options) {
    if (option->defname == kNodesOptionName) {
      node_options.is_on_nodes = defGetBoolean(option);
      node_options.reads_objects = node_options.is_on_nodes;
    } else if (option->defname == kInputCountOptionName || option->defname == kPartsOptionName) {
      if (node_options.input_count || node_options.part_count)
        errorConflictingDefElem(option, nullptr);
      (option->defname == kPartsOptionName ? node_options.part_count : node_options.input_count) =
          defGetInt32(option);
    } else {
      other_options = lappend(other_options, option);
    }
  }
  if ((node_options.input_count || node_options.part_count) &&
      !(node_options.is_on_nodes && statement.is_from)) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("%s requires COPY FROM with ON_NODES",
                   node_options.part_count ? "PARTS" : "INPUT_COUNT"));
  }
  if (statement.is_from && statement.filename != nullptr && !statement.is_program &&
      is_object_url(statement.filename) && !node_options.input_count && !node_options.part_count &&
      !absl::StrContains(statement.filename, kNodeIndexPlaceholder)) {
    node_options.is_on_nodes = false;
  }
  return other_options;
}

bool has_source_privilege(const CopyStmt& statement) {
  const Oid file_role = statement.is_from ? ROLE_PG_READ_SERVER_FILES : ROLE_PG_WRITE_SERVER_FILES;
  // resolve_store_access() checks the privileges for a URL.
  return statement.filename == nullptr ||
         (!statement.is_program && is_object_url(statement.filename)) ||
         has_privs_of_role(GetUserId(),
                           statement.is_program ? ROLE_PG_EXECUTE_SERVER_PROGRAM : file_role);
}

void require_file_or_program(const CopyStmt& statement) {
  if (statement.filename != nullptr) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("COPY with ON_NODES does not support %s", statement.is_from ? "STDIN" : "STDOUT"),
          errhint("Name a file or a program."));
}

// Returns the conjuncts of the WHERE clause.
Node* analyze_where_clause(ParseState* parse_state, ParseNamespaceItem* table, Relation relation,
                           Node* clause) {
  if (clause == nullptr) return nullptr;
  addNSItemToQuery(parse_state, table, false, true, true);
  clause = coerce_to_boolean(parse_state, transformExpr(parse_state, clause, EXPR_KIND_COPY_WHERE),
                             "WHERE");
  assign_expr_collations(parse_state, clause);
  Bitmapset* columns = nullptr;
  pull_varattnos(clause, 1, &columns);
  const auto is_referenced = [&](int number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, columns);
  };
  for (int number = 1; number <= RelationGetNumberOfAttributes(relation); ++number) {
    if (TupleDescAttr(RelationGetDescr(relation), number - 1)->attgenerated != '\0' &&
        (is_referenced(number) || is_referenced(InvalidAttrNumber))) {
      ereport(ERROR, errcode(ERRCODE_INVALID_COLUMN_REFERENCE),
              errmsg("generated columns are not supported in COPY FROM WHERE conditions"),
              errdetail("Column \"%s\" is a generated column.", get_column_name(relation, number)));
    }
  }
  auto* simplified = reinterpret_cast<Expr*>(eval_const_expressions(nullptr, clause));
  return reinterpret_cast<Node*>(make_ands_implicit(canonicalize_qual(simplified, false)));
}

// The nodes and FileInput check the headers of their own inputs, but BeginCopyFrom() reads one too.
int supply_binary_header(void* buffer, int /*min_count*/, int max_count) {
  return static_cast<int>(kBinaryHeader.copy(static_cast<char*>(buffer), max_count));
}

void check_column_privileges(ParseState* parse_state, RTEPermissionInfo* permissions,
                             Relation relation, const CopyStmt& statement) {
  permissions->requiredPerms = statement.is_from ? ACL_INSERT : ACL_SELECT;
  // A WHERE clause has marked the columns that it reads.
  if (permissions->selectedCols != nullptr) permissions->requiredPerms |= ACL_SELECT;
  Bitmapset*& columns = statement.is_from ? permissions->insertedCols : permissions->selectedCols;
  foreach_int(number, CopyGetAttnums(RelationGetDescr(relation), relation, statement.attlist)) {
    columns = bms_add_member(columns, number - FirstLowInvalidHeapAttributeNumber);
  }
  ExecCheckPermissions(parse_state->p_rtable, parse_state->p_rteperminfos, true);
}

std::optional<StoreAccess> resolve_access(const FileOptions& options, StoreUse use) {
  if (!options.is_url) return std::nullopt;
  return resolve_store_access(options.server_name, use);
}

CopyFormat describe_input_format(CopyFromState state, const FileOptions& options) {
  CopyFormat format = describe_copy_format(state, options.format);
  if (options.allows_missing_columns) require_lake_version("ALLOW_MISSING_COLUMNS");
  for (TargetColumn& column : format.target_columns)
    column.is_optional = options.allows_missing_columns;
  return format;
}

// Returns the row count, or nullopt to leave the statement to PostgreSQL.
std::optional<uint64_t> try_copy_from(const CopyStmt& statement, const NodeOptions& node_options,
                                      const FileOptions& file_options, ParseState* parse_state) {
  if (RecoveryInProgress() || !has_source_privilege(statement)) return std::nullopt;
  Relation relation = table_openrv(statement.relation, RowExclusiveLock);
  ParseNamespaceItem* table =
      addRangeTableEntryForRelation(parse_state, relation, RowExclusiveLock, nullptr, false, false);
  Node* filter = analyze_where_clause(parse_state, table, relation, statement.whereClause);
  check_column_privileges(parse_state, table->p_perminfo, relation, statement);
  if (check_enable_rls(RelationGetRelid(relation), InvalidOid, false) == RLS_ENABLED) {
    table_close(relation, NoLock);
    return std::nullopt;
  }
  if (!relation->rd_islocaltemp) PreventCommandIfReadOnly("COPY FROM");
  PreventCommandIfParallelMode("COPY FROM");
  const bool reads_on_nodes = node_options.is_on_nodes;
  if (reads_on_nodes) require_file_or_program(statement);
  const bool is_spooled =
      file_options.needs_file_input && (statement.filename == nullptr || statement.is_program);
  const bool has_callback =
      reads_on_nodes || (file_options.needs_file_input && !statement.is_program);
  CopyFromState state = BeginCopyFrom(
      parse_state, relation, filter, has_callback ? nullptr : statement.filename,
      statement.is_program && !reads_on_nodes, has_callback ? supply_binary_header : nullptr,
      statement.attlist, statement.options);
  std::optional<RejectTable> reject_table;
  if (file_options.reject_table != nullptr) {
    if (state->opts.on_error != COPY_ON_ERROR_IGNORE) {
      ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
              errmsg("COPY REJECT_TABLE requires ON_ERROR to be set to IGNORE"));
    }
    reject_table.emplace(file_options.reject_table);
  }
  // The arrays that these formats produce spell a missing element as NULL.
  const bool overrides_setting = file_options.format != FileFormat::kPostgres && !Array_nulls;
  const int nest_level = overrides_setting ? NewGUCNestLevel() : 0;
  if (overrides_setting)
    set_config_option("array_nulls", "on", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0,
                      false);
  const uint64_t row_count = call_cpp([&] {
    const std::optional<StoreAccess> access = resolve_access(file_options, StoreUse::kRead);
    NodeInputs node_inputs;
    std::optional<InputFiles> input_files;
    if (node_options.part_count) {
      node_inputs =
          list_import_parts(statement.filename, statement.is_program, *node_options.part_count);
    } else if (reads_on_nodes) {
      node_inputs =
          assign_import_sources(statement.filename, statement.is_program, node_options.input_count);
    } else if (file_options.needs_file_input) {
      input_files = is_spooled ? spool_copy_input(state) : InputFiles(statement.filename, access);
      if (access) node_inputs = choose_object_parts(*input_files, node_options.reads_objects);
    }
    std::vector<CopySource>& sources = node_inputs.sources;
    for (CopySource& source : sources) {
      source.encoding.compression = file_options.get_compression(source.text);
      if (source.encoding.compression == Compression::kBzip2)
        require_lake_version("bzip2 with ON_NODES");
    }
    if (reads_on_nodes && statement.is_program && file_options.format == FileFormat::kParquet)
      require_lake_version("Parquet from a program with ON_NODES");
    set_store_access(sources, access);
    lock_source_files(sources, ShareLock);
    const CopyFormat format = describe_input_format(state, file_options);
    std::unique_ptr<FileInput> files;
    if (input_files && sources.empty())
      files = std::make_unique<FileInput>(state, std::move(*input_files), format, file_options);
    const uint64_t copied_row_count = CopyFeeder(state, format, node_inputs, files.get())
                                          .run_copy(reject_table ? &*reject_table : nullptr);
    unlock_source_files(sources, ShareLock);
    return copied_row_count;
  });
  if (overrides_setting) AtEOXact_GUC(true, nest_level);
  EndCopyFrom(state);
  if (reject_table) reject_table->insert_rows();
  table_close(relation, NoLock);
  return row_count;
}

Node* make_column_target(Node* field) {
  ColumnRef* reference = makeNode(ColumnRef);
  reference->fields = lappend(NIL, field);
  reference->location = -1;
  ResTarget* target = makeNode(ResTarget);
  target->val = reinterpret_cast<Node*>(reference);
  target->location = -1;
  return reinterpret_cast<Node*>(target);
}

// Returns the query for which PostgreSQL writes the same as for the statement's table.
Node* make_table_query(ParseState* parse_state, const CopyStmt& statement, Relation relation) {
  ParseNamespaceItem* table =
      addRangeTableEntryForRelation(parse_state, relation, AccessShareLock, nullptr, false, false);
  check_column_privileges(parse_state, table->p_perminfo, relation, statement);
  const bool has_row_security =
      check_enable_rls(RelationGetRelid(relation), InvalidOid, false) == RLS_ENABLED;
  // This raises the errors that differ between a table and a query, and opens no output.
  if (!has_row_security) {
    EndCopyTo(BeginCopyTo(
        parse_state, relation, nullptr, InvalidOid, nullptr, false, [](void*, int) {},
        statement.attlist, statement.options));
  }
  SelectStmt* select = makeNode(SelectStmt);
  foreach_int(number, CopyGetAttnums(RelationGetDescr(relation), relation, statement.attlist)) {
    String* name = makeString(pstrdup(get_column_name(relation, number)));
    select->targetList =
        lappend(select->targetList, make_column_target(reinterpret_cast<Node*>(name)));
  }
  // PostgreSQL then includes the generated columns.
  if (has_row_security && statement.attlist == NIL) {
    select->targetList =
        lappend(NIL, make_column_target(reinterpret_cast<Node*>(makeNode(A_Star))));
  }
  RangeVar* name = makeRangeVar(get_namespace_name(RelationGetNamespace(relation)),
                                pstrdup(RelationGetRelationName(relation)), -1);
  name->inh = false;
  select->fromClause = lappend(NIL, name);
  return reinterpret_cast<Node*>(select);
}

// As try_copy_from(). Replaces a distributed table in `statement` with a query.
std::optional<uint64_t> try_copy_to(CopyStmt& statement, int statement_location,
                                    bool writes_on_nodes, const FileOptions& file_options,
                                    ParseState* parse_state) {
  if (!has_source_privilege(statement)) return std::nullopt;
  const bool is_encoded = !file_options.is_plain();
  Oid table_oid = InvalidOid;
  if (statement.relation != nullptr) {
    Relation relation = table_openrv(statement.relation, AccessShareLock);
    if (writes_on_nodes || is_encoded || is_distributed_table(relation)) {
      table_oid = RelationGetRelid(relation);
      statement.query = make_table_query(parse_state, statement, relation);
      statement.relation = nullptr;
    } else {
      call_cpp([&] { check_conversion_is_visible(relation, GetActiveSnapshot()); });
    }
    table_close(relation, NoLock);
  }
  set_copied_table(table_oid);
  if (!writes_on_nodes && !is_encoded) return std::nullopt;
  if (writes_on_nodes) require_file_or_program(statement);
  return call_cpp([&] {
    const FileEncoding encoding{file_options.format, *file_options.compression};
    const ExportRequest request{parse_state, statement, statement_location,
                                resolve_access(file_options, StoreUse::kWrite),
                                file_options.has_text_arrays};
    return writes_on_nodes ? export_on_nodes(request, encoding)
                           : export_encoded_rows(request, encoding);
  });
}

}  // namespace

void run_copy_statement(UtilityCall call, UtilityStage next_stage) {
  if (IsA(call.plan->utilityStmt, CopyStmt)) {
    call.plan = static_cast<PlannedStmt*>(copyObjectImpl(call.plan));
    CopyStmt& statement = *castNode(CopyStmt, call.plan->utilityStmt);
    NodeOptions node_options;
    List* const all_options = statement.options;
    statement.options = extract_node_options(statement, node_options);
    const FileOptions file_options = extract_file_options(statement, node_options.is_on_nodes);
    ParseState* parse_state = make_parsestate(nullptr);
    parse_state->p_sourcetext = call.query_text;
    if (const auto row_count =
            statement.is_from ? try_copy_from(statement, node_options, file_options, parse_state)
                              : try_copy_to(statement, call.plan->stmt_location,
                                            node_options.is_on_nodes, file_options, parse_state)) {
      if (call.completion != nullptr) SetQueryCompletion(call.completion, CMDTAG_COPY, *row_count);
      CommandCounterIncrement();
      return;
    }
    // PostgreSQL is about to raise an error, and must in no case open the file in place of the
    // nodes.
    if (node_options.is_on_nodes || !file_options.is_plain()) statement.options = all_options;
  }
  next_stage(call);
}

void define_copy_settings() {
  initialize_store_servers();
  install_parquet_pushdown();
  define_result_settings();
  DefineCustomIntVariable("mpp.copy_chunk_size",
                          "Size of the parts of a COPY input that the data nodes parse.",
                          "The coordinator itself parses a shorter input.", &chunk_bytes, 256 << 10,
                          16, 256 << 20, PGC_USERSET, GUC_UNIT_BYTE, nullptr, nullptr, nullptr);
}

}  // namespace mpp
