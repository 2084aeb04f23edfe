#include "coordinator/load/parquet_inference.h"

#include <re2/re2.h>

#include "coordinator/load/parquet_scan.h"
#include "execution/load/arrow_loader.h"
#include "formats/column_names.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "mb/pg_wchar.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "parser/analyze.h"
#include "parser/parse_type.h"
#include "parser/parser.h"
#include "parser/scansup.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// The type that all directories' values of a column have. A leading zero makes a text.
std::string infer_partition_type(const std::vector<std::string>& texts) {
  const auto all_match = [&](const char* expression) {
    const RE2 pattern(expression);
    return !texts.empty() && std::ranges::all_of(texts, [&](const std::string& text) {
      return RE2::FullMatch(text, pattern);
    });
  };
  if (all_match(R"(0|-?[1-9]\d{0,17})")) return "bigint";
  return all_match(R"(\d{4}-\d\d-\d\d)") ? "pg_catalog.date" : "pg_catalog.text";
}

// The last file has the columns that were added, and the widest types.
std::vector<InferredColumn> infer_columns(const std::string& pattern) {
  InputFiles files = list_parquet_files(pattern);
  std::vector<InferredColumn> columns = open_parquet_input(files, 0, {})->list_stored_columns();
  const auto find_column = [&](const std::string& name) {
    const auto exact = std::ranges::find(columns, name, &InferredColumn::name);
    return exact != columns.end() ? exact : std::ranges::find_if(columns, [&](const auto& each) {
      return is_equal_ignoring_case(name, each.name);
    });
  };
  if (const size_t last_index = files.get_files().size() - 1; last_index > 0) {
    for (InferredColumn& column :
         open_parquet_input(files, last_index, {})->list_stored_columns()) {
      const auto known = find_column(column.name);
      (known != columns.end() ? *known : columns.emplace_back()) = std::move(column);
    }
  }
  const size_t stored_count = columns.size();
  std::vector<std::vector<std::string>> texts;
  for (const InputFile& file : files.get_files()) {
    for (PartitionValue& value : load_arrow_module().list_partition_values(file.path)) {
      const size_t index = find_column(value.name) - columns.begin();
      if (index == columns.size()) columns.push_back({value.name});
      texts.resize(columns.size());
      if (value.text) texts[index].push_back(std::move(*value.text));
    }
  }
  for (size_t index = stored_count; index < columns.size(); ++index)
    columns[index].type_name = infer_partition_type(texts[index]);
  return columns;
}

// C-style code from here on. Returns ColumnDefs, whose names are folded as unquoted ones are.
List* define_columns(const char* pattern) {
  return call_cpp([&] {
    const std::vector<InferredColumn> columns = infer_columns(pattern);
    List* definitions = NIL;
    for (const InferredColumn& column : columns) {
      const bool is_unique = std::ranges::count_if(columns, [&](const auto& other) {
                               return is_equal_ignoring_case(other.name, column.name);
                             }) == 1;
      call_postgres([&] {
        char* name = pstrdup(
            pg_any_to_server(column.name.c_str(), static_cast<int>(column.name.size()), PG_UTF8));
        if (is_unique)
          name = downcase_identifier(name, static_cast<int>(strlen(name)), false, false);
        truncate_identifier(name, static_cast<int>(strlen(name)), false);
        Oid type_oid = InvalidOid;
        int32 modifier = -1;
        parseTypeString(column.type_name.c_str(), &type_oid, &modifier, nullptr);
        definitions = lappend(definitions, makeColumnDef(name, type_oid, modifier, InvalidOid));
      });
    }
    return definitions;
  });
}

// What the first analysis of a statement has found.
struct FirstPass {
  // ColumnDefs of all calls.
  List* columns;
  // For each call, its URL as a String and its ColumnDefs.
  List* calls;
  PostParseColumnRefHook previous_hook;
  ParseState* root_state;
  MemoryContextCallback reset_callback;
};

// Of the statements that are being analyzed. The memory context of each removes its entry.
List* first_passes = NIL;

ParseState* get_root_state(ParseState* state) {
  return state->parentParseState != nullptr ? get_root_state(state->parentParseState) : state;
}

Node* resolve_placeholder(ParseState* state, ColumnRef* reference, Node* variable);

FirstPass* find_first_pass(ParseState* state) {
  // Another ParseState may have the address of one whose analysis has ended without the hook.
  if (get_root_state(state)->p_post_columnref_hook != resolve_placeholder) return nullptr;
  foreach_ptr(FirstPass, pass, first_passes) {
    if (pass->root_state == get_root_state(state)) return pass;
  }
  return nullptr;
}

void forget_first_pass(void* pass) { first_passes = list_delete_ptr(first_passes, pass); }

Node* resolve_placeholder(ParseState* state, ColumnRef* reference, Node* variable) {
  const FirstPass* pass = find_first_pass(state);
  if (pass == nullptr) return nullptr;
  Node* result =
      pass->previous_hook != nullptr ? pass->previous_hook(state, reference, variable) : nullptr;
  if (result != nullptr || variable != nullptr || !IsA(llast(reference->fields), String))
    return result;
  foreach_node(ColumnDef, column, pass->columns) {
    if (strcmp(column->colname, strVal(llast(reference->fields))) != 0) continue;
    const TypeName* type = column->typeName;
    return reinterpret_cast<Node*>(
        makeNullConst(type->typeOid, type->typemod, get_typcollation(type->typeOid)));
  }
  return nullptr;
}

// Returns the parser that is converting a literal, or null. Only its error callback leads to it.
ParseState* find_calling_parser() {
  ParseCallbackState probe;
  setup_parser_errposition_callback(&probe, nullptr, -1);
  cancel_parser_errposition_callback(&probe);
  const ErrorContextCallback* caller = error_context_stack;
  if (caller == nullptr || caller->callback != probe.errcallback.callback) return nullptr;
  return static_cast<ParseCallbackState*>(caller->arg)->pstate;
}

void register_call(ParseState* state, char* pattern) {
  List* columns = define_columns(pattern);
  FirstPass* pass = find_first_pass(state);
  if (pass == nullptr) {
    pass = static_cast<FirstPass*>(palloc0(sizeof(FirstPass)));
    *pass = {.previous_hook = state->p_post_columnref_hook,
             .root_state = get_root_state(state),
             .reset_callback = {forget_first_pass, pass}};
    MemoryContextRegisterResetCallback(CurrentMemoryContext, &pass->reset_callback);
    MemoryContext caller_context = MemoryContextSwitchTo(TopMemoryContext);
    first_passes = lcons(pass, first_passes);
    MemoryContextSwitchTo(caller_context);
  }
  pass->columns = list_concat(pass->columns, columns);
  pass->calls = lappend(pass->calls, lcons(makeString(pstrdup(pattern)), columns));
  for (; state != nullptr; state = state->parentParseState)
    state->p_post_columnref_hook = resolve_placeholder;
}

// Replaces the calls in a raw parse tree.
bool add_column_lists(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, RangeFunction) && list_length(castNode(RangeFunction, node)->functions) == 1) {
    RangeFunction* range = castNode(RangeFunction, node);
    auto* call = static_cast<FuncCall*>(linitial(linitial_node(List, range->functions)));
    const auto* argument = IsA(call, FuncCall) && list_length(call->args) == 1
                               ? static_cast<A_Const*>(linitial(call->args))
                               : nullptr;
    foreach_node(List, known, static_cast<FirstPass*>(context)->calls) {
      if (argument == nullptr || !IsA(argument, A_Const) || argument->isnull ||
          !IsA(&argument->val, String) ||
          strcmp(strVal(llast(call->funcname)), "read_parquet") != 0 ||
          strcmp(argument->val.sval.sval, strVal(linitial(known))) != 0) {
        continue;
      }
      call->funcname =
          lappend(lappend(NIL, makeString(pstrdup("mpp"))), makeString(pstrdup("scan_parquet")));
      A_Const* allows_missing_columns = makeNode(A_Const);
      allows_missing_columns->val.boolval = *makeBoolean(true);
      allows_missing_columns->location = -1;
      call->args = lappend(call->args, allows_missing_columns);
      range->coldeflist = list_copy_tail(known, 1);
      if (range->alias == nullptr) range->alias = makeAlias("read_parquet", NIL);
      break;
    }
  }
  return raw_expression_tree_walker_impl(node, add_column_lists, context);
}

// Returns the query that a utility statement contains, or null.
Node* find_inner_statement(Node* statement) {
  switch (nodeTag(statement)) {
    case T_CreateTableAsStmt:
      return castNode(CreateTableAsStmt, statement)->query;
    case T_ExplainStmt:
      return castNode(ExplainStmt, statement)->query;
    case T_DeclareCursorStmt:
      return castNode(DeclareCursorStmt, statement)->query;
    case T_ViewStmt:
      return castNode(ViewStmt, statement)->query;
    case T_PrepareStmt:
      return castNode(PrepareStmt, statement)->query;
    case T_CopyStmt:
      return castNode(CopyStmt, statement)->query;
    default:
      return nullptr;
  }
}

[[noreturn]] void refuse_call() {
  ereport(
      ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
      errmsg(
          "read_parquet() needs a string literal, and must be in the FROM clause of a statement"),
      errhint("Call mpp.scan_parquet(url) AS (name type, ...) instead."));
}

}  // namespace

void expand_parquet_calls(ParseState* state, Query* query) {
  FirstPass* pass = first_passes != NIL ? find_first_pass(state) : nullptr;
  if (pass == nullptr) return;
  forget_first_pass(pass);
  Node* statement = nullptr;
  foreach_node(RawStmt, raw, raw_parser(state->p_sourcetext, RAW_PARSE_DEFAULT)) {
    if (statement == nullptr || raw->stmt_location <= query->stmt_location) statement = raw->stmt;
  }
  Node* innermost = statement;
  while (Node* inner = find_inner_statement(innermost)) innermost = inner;
  if (!IsA(innermost, SelectStmt) && !IsA(innermost, InsertStmt) && !IsA(innermost, UpdateStmt) &&
      !IsA(innermost, DeleteStmt) && !IsA(innermost, MergeStmt)) {
    refuse_call();
  }
  add_column_lists(innermost, pass);
  RawStmt* raw = makeNode(RawStmt);
  *raw = {T_RawStmt, query->commandType == CMD_UTILITY ? statement : innermost,
          query->stmt_location, query->stmt_len};
  ParseState* second_state = make_parsestate(nullptr);
  second_state->p_sourcetext = state->p_sourcetext;
  second_state->p_queryEnv = state->p_queryEnv;
  second_state->p_pre_columnref_hook = state->p_pre_columnref_hook;
  second_state->p_post_columnref_hook = pass->previous_hook;
  second_state->p_paramref_hook = state->p_paramref_hook;
  second_state->p_coerce_param_hook = state->p_coerce_param_hook;
  second_state->p_ref_hook_state = state->p_ref_hook_state;
  const auto query_id = query->queryId;
  *query = *transformTopLevelStmt(second_state, raw);
  query->queryId = query_id;
  // A call that was not replaced has registered itself again.
  if (find_first_pass(second_state) != nullptr) refuse_call();
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_input_parquet_url);
Datum mpp_input_parquet_url(PG_FUNCTION_ARGS) {
  ParseState* state = mpp::find_calling_parser();
  if (state == nullptr || state->p_expr_kind != EXPR_KIND_FROM_FUNCTION) mpp::refuse_call();
  mpp::register_call(state, PG_GETARG_CSTRING(0));
  PG_RETURN_TEXT_P(cstring_to_text(PG_GETARG_CSTRING(0)));
}

PG_FUNCTION_INFO_V1(mpp_read_parquet);
Datum mpp_read_parquet(FunctionCallInfo /*call*/) { mpp::refuse_call(); }
}
