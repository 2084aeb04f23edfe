#include "coordinator/query/binder/function_body.h"

extern "C" {
#include "catalog/pg_proc.h"
#include "executor/functions.h"
#include "parser/analyze.h"
#include "parser/parse_coerce.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// C-style code.
bool has_table_name(Node* node, void* /*context*/) {
  return node != nullptr &&
         (IsA(node, RangeVar) || raw_expression_tree_walker_impl(node, has_table_name, nullptr));
}

// Returns null unless the function has exactly one statement. C-style code.
Query* parse_sql_function(HeapTuple procedure, Oid collation_oid) {
  bool is_null = false;
  const Datum stored_body = SysCacheGetAttr(PROCOID, procedure, Anum_pg_proc_prosqlbody, &is_null);
  if (!is_null) {
    void* body = stringToNode(TextDatumGetCString(stored_body));
    if (IsA(body, Query)) return as<Query>(body);
    List* statements = linitial_node(List, as<List>(body));
    return list_length(statements) == 1 ? linitial_node(Query, statements) : nullptr;
  }
  const char* source =
      TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, procedure, Anum_pg_proc_prosrc));
  return analyze_function_statement(source, RAW_PARSE_DEFAULT,
                                    reinterpret_cast<ParserSetupHook>(sql_fn_parser_setup),
                                    prepare_sql_fn_parse_info(procedure, nullptr, collation_oid));
}

}  // namespace

Query* analyze_function_statement(const char* source, RawParseMode mode, ParserSetupHook set_up,
                                  void* argument) {
  return call_postgres([&] {
    List* statements = raw_parser(source, mode);
    require_portable(list_length(statements) == 1);
    RawStmt* statement = linitial_node(RawStmt, statements);
    require_portable((IsA(statement->stmt, SelectStmt) || IsA(statement->stmt, PLAssignStmt)) &&
                     !has_table_name(statement->stmt, nullptr));
    return parse_analyze_withcb(statement, source, set_up, argument, nullptr);
  });
}

Node* get_only_target(Query* query) {
  require_portable(
      query != nullptr && query->commandType == CMD_SELECT && query->rtable == NIL &&
      !query->hasAggs && !query->hasWindowFuncs && !query->hasTargetSRFs && !query->hasSubLinks &&
      query->cteList == NIL && query->jointree->quals == nullptr && query->groupClause == NIL &&
      query->groupingSets == NIL && query->havingQual == nullptr && query->limitOffset == nullptr &&
      query->limitCount == nullptr && list_length(query->targetList) == 1);
  return as_node(linitial_node(TargetEntry, query->targetList)->expr);
}

Node* cast_expression(Node* expression, Oid type_oid, int32 modifier, CoercionContext context) {
  Node* result = call_postgres([&] {
    return coerce_to_target_type(nullptr, expression, exprType(expression), type_oid, modifier,
                                 context, COERCE_IMPLICIT_CAST, -1);
  });
  require_portable(result != nullptr);
  return result;
}

void translate_sql_function(HeapTuple procedure, Routine& routine) {
  Node* value = get_only_target(
      call_postgres([&] { return parse_sql_function(procedure, routine.collation); }));
  value = cast_expression(value, routine.result_type, -1, COERCION_ASSIGNMENT);
  routine.body.push_back(
      {RoutineStatement::Kind::kReturn, 0, call_postgres([&] { return nodeToString(value); })});
}

}  // namespace mpp
