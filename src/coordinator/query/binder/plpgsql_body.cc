// Translates the statements of PL/pgSQL that compute with scalar variables.

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <ranges>

#include "coordinator/query/binder/expression_builder.h"
#include "coordinator/query/binder/function_body.h"

extern "C" {
#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "plpgsql.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

using enum RoutineStatement::Kind;
using Statements = std::vector<RoutineStatement>;

static_assert(kOtherErrors == PLPGSQL_OTHERS);
constexpr int kMaxNestingDepth = 50;

// PostgreSQL loads the library of PL/pgSQL only when it is first used.
template <typename Function>
Function* load_plpgsql_function(const char* name) {
  return reinterpret_cast<Function*>(call_postgres(
      [&] { return load_external_function("$libdir/plpgsql", name, true, nullptr); }));
}

Node* make_call(Oid function_oid, Node* first, Node* second = nullptr) {
  return as_node(call_postgres([&] {
    List* arguments = lappend(NIL, first);
    if (second != nullptr) arguments = lappend(arguments, second);
    return makeFuncExpr(function_oid, get_func_rettype(function_oid), arguments, InvalidOid,
                        InvalidOid, COERCE_EXPLICIT_CALL);
  }));
}

Node* make_text_constant(const std::string& text) {
  return as_node(call_postgres([&] {
    return makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1, CStringGetTextDatum(text.c_str()),
                     false, false);
  }));
}

Node* make_bigint_constant(int64 value) {
  return as_node(call_postgres([&] {
    return makeConst(INT8OID, -1, InvalidOid, sizeof value, Int64GetDatum(value), false, true);
  }));
}

RoutineStatement make_statement(RoutineStatement::Kind kind, int32_t index, Node* expression,
                                Statements body = {}) {
  return {kind, index, call_postgres([&] { return nodeToString(expression); }), std::move(body)};
}

RoutineStatement make_error(int code, const std::string& message) {
  return make_statement(kRaise, code, make_text_constant(message));
}

RoutineStatement make_null_check(Node* value, const std::string& message) {
  return make_statement(kIf, 0, call_postgres([&] { return make_null_test(value, IS_NULL); }),
                        {make_error(ERRCODE_NULL_VALUE_NOT_ALLOWED, message)});
}

class Translator {
 public:
  Translator(PLpgSQL_function& function, Routine& routine)
      : function_(function),
        routine_(routine),
        datums_(function.datums, function.datums + function.ndatums) {
    state_.func = &function;
    state_.ndatums = function.ndatums;
    state_.datums = datums_.data();
  }

  void translate_function() {
    require_portable(function_.out_param_varno < 0 && !function_.fn_retisdomain);
    routine_.variable_types.resize(datums_.size(), InvalidOid);
    add_block(*function_.action, routine_.body);
    routine_.body.push_back(make_error(ERRCODE_S_R_E_FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                                       "control reached end of function without RETURN"));
    require_portable(deferred_returns_.size() <= kMaxNestingDepth);
    for (auto& [block_index, statement] : deferred_returns_) {
      RoutineStatement block{kBlock, block_index, {}, std::exchange(routine_.body, {})};
      routine_.body.push_back(std::move(block));
      routine_.body.push_back(std::move(statement));
    }
  }

 private:
  // A block or a loop that encloses the current statement.
  struct ExitTarget {
    const char* label;
    int32_t exit_index;
    // Of the block around a loop's body.
    std::optional<int32_t> continue_index;
  };

  Node* parse_expression(PLpgSQL_expr* expression) {
    static auto* const set_up_parser =
        load_plpgsql_function<void(ParseState*, void*)>("plpgsql_parser_setup");
    // The parser's hooks take the types of the variables from the running instance.
    const absl::Cleanup restore = [this, previous = std::exchange(function_.cur_estate, &state_)] {
      function_.cur_estate = previous;
    };
    return get_only_target(analyze_function_statement(expression->query, expression->parseMode,
                                                      set_up_parser, expression));
  }

  Node* parse_as(PLpgSQL_expr* expression, Oid type_oid) {
    return cast_expression(parse_expression(expression), type_oid, -1, COERCION_PLPGSQL);
  }

  PLpgSQL_var& get_variable(int index) {
    require_portable(datums_[index]->dtype == PLPGSQL_DTYPE_VAR);
    return *as<PLpgSQL_var>(datums_[index]);
  }

  // A variable that is never assigned, such as FOUND, keeps InvalidOid and cannot be read.
  void add_assignment(int index, Node* value, Statements& output) {
    const PLpgSQL_var& variable = get_variable(index);
    const PLpgSQL_type& type = *variable.datatype;
    require_portable(index != function_.found_varno);
    routine_.variable_types[index] = type.typoid;
    output.push_back(make_statement(
        kAssign, index, cast_expression(value, type.typoid, type.atttypmod, COERCION_PLPGSQL)));
    if (!variable.notnull) return;
    // The check follows the assignment, so no handler may see the variable.
    require_portable(!function_.has_exception_block);
    output.push_back(make_null_check(
        make_reference(index),
        fmt::format("null value cannot be assigned to variable \"{}\" declared NOT NULL",
                    variable.refname)));
  }

  Node* make_reference(int index) {
    require_portable(routine_.variable_types[index] != InvalidOid);
    return make_argument_parameter(index, routine_.variable_types[index], InvalidOid);
  }

  Statements translate_statements(List* statements) {
    require_portable(++depth_ <= kMaxNestingDepth);
    Statements output;
    foreach_ptr(PLpgSQL_stmt, statement, statements) add_statement(statement, output);
    --depth_;
    return output;
  }

  void add_statement(PLpgSQL_stmt* statement, Statements& output) {
    switch (statement->cmd_type) {
      case PLPGSQL_STMT_BLOCK:
        return add_block(*as<PLpgSQL_stmt_block>(statement), output);
      case PLPGSQL_STMT_ASSIGN: {
        const auto& assignment = *as<PLpgSQL_stmt_assign>(statement);
        return add_assignment(assignment.varno, parse_expression(assignment.expr), output);
      }
      case PLPGSQL_STMT_EXECSQL: {
        const auto& select = *as<PLpgSQL_stmt_execsql>(statement);
        const auto* row = as<PLpgSQL_row>(select.target);
        require_portable(select.into && row->dtype == PLPGSQL_DTYPE_ROW && row->nfields == 1);
        return add_assignment(row->varnos[0], parse_expression(select.sqlstmt), output);
      }
      case PLPGSQL_STMT_IF:
        return add_if(*as<PLpgSQL_stmt_if>(statement), output);
      case PLPGSQL_STMT_CASE:
        return add_case(*as<PLpgSQL_stmt_case>(statement), output);
      case PLPGSQL_STMT_LOOP: {
        const auto& loop = *as<PLpgSQL_stmt_loop>(statement);
        return add_loop(loop.label, nullptr, {}, loop.body, output);
      }
      case PLPGSQL_STMT_WHILE: {
        const auto& loop = *as<PLpgSQL_stmt_while>(statement);
        return add_loop(loop.label, parse_as(loop.cond, BOOLOID), {}, loop.body, output);
      }
      case PLPGSQL_STMT_FORI:
        return add_integer_loop(*as<PLpgSQL_stmt_fori>(statement), output);
      case PLPGSQL_STMT_EXIT:
        return add_exit(*as<PLpgSQL_stmt_exit>(statement), output);
      case PLPGSQL_STMT_RETURN:
        return add_return(*as<PLpgSQL_stmt_return>(statement), output);
      case PLPGSQL_STMT_RAISE:
        return add_raise(*as<PLpgSQL_stmt_raise>(statement), output);
      default:
        throw NotPortable();
    }
  }

  // PL/pgSQL casts the result after it has left all blocks, so no handler catches that error.
  void add_return(const PLpgSQL_stmt_return& statement, Statements& output) {
    Node* value = statement.retvarno >= 0 ? make_reference(statement.retvarno)
                                          : parse_expression(statement.expr);
    const auto make_return = [&](Node* result) {
      return make_statement(kReturn, 0,
                            cast_expression(result, routine_.result_type, -1, COERCION_PLPGSQL));
    };
    if (!function_.has_exception_block || exprType(value) == routine_.result_type)
      return output.push_back(make_return(value));
    const int32_t index = add_variable(exprType(value));
    output.push_back(make_statement(kAssign, index, value));
    output.push_back({kExit, next_block_index_});
    deferred_returns_.emplace_back(next_block_index_++, make_return(make_reference(index)));
  }

  int32_t add_variable(Oid type_oid) {
    routine_.variable_types.push_back(type_oid);
    return static_cast<int32_t>(routine_.variable_types.size() - 1);
  }

  void add_block(const PLpgSQL_stmt_block& block, Statements& output) {
    for (const int index : std::span(block.initvarnos, block.n_initvars)) {
      const PLpgSQL_var& variable = get_variable(index);
      // The constraints of a domain also apply to the initial NULL.
      require_portable(variable.datatype->typtype != TYPTYPE_DOMAIN);
      Node* null = as_node(
          call_postgres([&] { return makeNullConst(variable.datatype->typoid, -1, InvalidOid); }));
      add_assignment(
          index, variable.default_val != nullptr ? parse_expression(variable.default_val) : null,
          output);
    }
    RoutineStatement result{kBlock, next_block_index_++};
    exit_targets_.push_back({block.label, result.index});
    result.body = translate_statements(block.body);
    if (block.exceptions != nullptr) {
      RoutineStatement attempt{.kind = kTry, .body = std::move(result.body)};
      foreach_ptr(PLpgSQL_exception, handler, block.exceptions->exc_list) {
        const Statements body = translate_statements(handler->action);
        for (const auto* condition = handler->conditions; condition != nullptr;
             condition = condition->next) {
          require_portable(ERRCODE_TO_CATEGORY(condition->sqlerrstate) !=
                           ERRCODE_OPERATOR_INTERVENTION);
          attempt.alternative.push_back({kHandler, condition->sqlerrstate, {}, body});
        }
      }
      result.body = {std::move(attempt)};
    }
    exit_targets_.pop_back();
    output.push_back(std::move(result));
  }

  // Each branch leaves `choice`, so that a long chain of branches is not nested.
  void add_branch(PLpgSQL_expr* condition, List* statements, RoutineStatement& choice) {
    choice.body.push_back(
        make_statement(kIf, 0, parse_as(condition, BOOLOID), translate_statements(statements)));
    choice.body.back().body.push_back({kExit, choice.index});
  }

  void add_if(const PLpgSQL_stmt_if& statement, Statements& output) {
    RoutineStatement choice{kBlock, next_block_index_++};
    add_branch(statement.cond, statement.then_body, choice);
    foreach_ptr(PLpgSQL_if_elsif, branch, statement.elsif_list)
        add_branch(branch->cond, branch->stmts, choice);
    std::ranges::move(translate_statements(statement.else_body), std::back_inserter(choice.body));
    output.push_back(std::move(choice));
  }

  void add_case(const PLpgSQL_stmt_case& statement, Statements& output) {
    if (statement.t_expr != nullptr) {
      // PL/pgSQL gives the variable of the operand its type only when the statement runs.
      Node* operand = parse_expression(statement.t_expr);
      auto& [variable, type] =
          operand_variables_.emplace_back(get_variable(statement.t_varno), PLpgSQL_type());
      type.typoid = exprType(operand);
      type.atttypmod = exprTypmod(operand);
      type.collation = call_postgres([&] { return get_typcollation(type.typoid); });
      if (type.collation != InvalidOid && routine_.collation != InvalidOid)
        type.collation = routine_.collation;
      variable.datatype = &type;
      datums_[statement.t_varno] = as<PLpgSQL_datum>(&variable);
      add_assignment(statement.t_varno, operand, output);
    }
    RoutineStatement choice{kBlock, next_block_index_++};
    foreach_ptr(PLpgSQL_case_when, branch, statement.case_when_list)
        add_branch(branch->expr, branch->stmts, choice);
    std::ranges::move(translate_statements(statement.else_stmts), std::back_inserter(choice.body));
    if (!statement.have_else)
      choice.body.push_back(make_error(ERRCODE_CASE_NOT_FOUND, "case not found"));
    output.push_back(std::move(choice));
  }

  // Each iteration tests `condition` unless that is null, then runs `prologue` and `statements`.
  void add_loop(const char* label, Node* condition, Statements prologue, List* statements,
                Statements& output) {
    const int32_t exit_index = next_block_index_++;
    const int32_t continue_index = next_block_index_++;
    RoutineStatement loop{.kind = kLoop};
    if (condition != nullptr) {
      loop.body.push_back(make_statement(kIf, 0, condition, std::move(prologue)));
      loop.body.back().alternative = {{kExit, exit_index}};
    }
    exit_targets_.push_back({label, exit_index, continue_index});
    loop.body.push_back({kBlock, continue_index, {}, translate_statements(statements)});
    exit_targets_.pop_back();
    output.push_back({kBlock, exit_index, {}, {std::move(loop)}});
  }

  // The counter has 64 bits, so that it cannot overflow after the last iteration.
  void add_integer_loop(const PLpgSQL_stmt_fori& loop, Statements& output) {
    const auto add_bound = [&](PLpgSQL_expr* expression, std::string_view name) {
      const int32_t index = add_variable(INT8OID);
      output.push_back(make_statement(kAssign, index,
                                      expression == nullptr
                                          ? make_bigint_constant(1)
                                          : make_call(F_INT8_INT4, parse_as(expression, INT4OID))));
      output.push_back(make_null_check(make_reference(index),
                                       fmt::format("{} of FOR loop cannot be null", name)));
      return index;
    };
    const int32_t counter_index = add_bound(loop.lower, "lower bound");
    Node* counter = make_reference(counter_index);
    Node* end = make_reference(add_bound(loop.upper, "upper bound"));
    Node* step = make_reference(add_bound(loop.step, "BY value"));
    output.push_back(
        make_statement(kIf, 0, make_call(F_INT8LE, step, make_bigint_constant(0)),
                       {make_error(ERRCODE_INVALID_PARAMETER_VALUE,
                                   "BY value of FOR loop must be greater than zero")}));
    Statements prologue;
    add_assignment(loop.var->dno, make_call(F_INT4_INT8, counter), prologue);
    const bool is_reverse = loop.reverse != 0;
    prologue.push_back(make_statement(kAssign, counter_index,
                                      make_call(is_reverse ? F_INT8MI : F_INT8PL, counter, step)));
    add_loop(loop.label, make_call(is_reverse ? F_INT8GE : F_INT8LE, counter, end),
             std::move(prologue), loop.body, output);
  }

  void add_exit(const PLpgSQL_stmt_exit& statement, Statements& output) {
    const auto targets = exit_targets_ | std::views::reverse;
    const auto target = std::ranges::find_if(targets, [&](const ExitTarget& candidate) {
      if (statement.label == nullptr) return candidate.continue_index.has_value();
      return candidate.label != nullptr && strcmp(candidate.label, statement.label) == 0;
    });
    require_portable(target != targets.end());
    const RoutineStatement jump{
        kExit, statement.is_exit ? target->exit_index : target->continue_index.value()};
    output.push_back(statement.cond == nullptr
                         ? jump
                         : make_statement(kIf, 0, parse_as(statement.cond, BOOLOID), {jump}));
  }

  Node* format_raise_parameter(PLpgSQL_expr* parameter) {
    Node* value = parse_expression(parameter);
    Node* null_text = make_text_constant("<NULL>");
    return as_node(call_postgres([&] {
      CoalesceExpr* result = makeNode(CoalesceExpr);
      result->coalescetype = TEXTOID;
      result->args = lappend(lappend(NIL, make_text_output(value)), null_text);
      return result;
    }));
  }

  void add_raise(const PLpgSQL_stmt_raise& statement, Statements& output) {
    require_portable(statement.elog_level == ERROR && statement.message != nullptr &&
                     statement.options == NIL);
    Node* message = make_text_constant("");
    std::string literal;
    int parameter_index = 0;
    for (const char* character = statement.message; *character != '\0'; ++character) {
      if (*character != '%' || character[1] == '%') {
        literal += *character;
        if (*character == '%') ++character;
        continue;
      }
      message = make_call(F_TEXTCAT, message, make_text_constant(std::exchange(literal, {})));
      message = make_call(
          F_TEXTCAT, message,
          format_raise_parameter(as<PLpgSQL_expr>(list_nth(statement.params, parameter_index++))));
    }
    output.push_back(make_statement(kRaise, ERRCODE_RAISE_EXCEPTION,
                                    make_call(F_TEXTCAT, message, make_text_constant(literal))));
  }

  PLpgSQL_function& function_;
  Routine& routine_;
  std::vector<PLpgSQL_datum*> datums_;
  std::deque<std::pair<PLpgSQL_var, PLpgSQL_type>> operand_variables_;
  PLpgSQL_execstate state_{};
  std::vector<ExitTarget> exit_targets_;
  // Each statement follows a block with that index, which encloses the function's body.
  std::vector<std::pair<int32_t, RoutineStatement>> deferred_returns_;
  int32_t next_block_index_ = 0;
  int depth_ = 0;
};

}  // namespace

void translate_plpgsql_function(Oid function_oid, Routine& routine) {
  static auto* const compile = load_plpgsql_function<decltype(plpgsql_compile)>("plpgsql_compile");
  PLpgSQL_function& function = *call_postgres([&] {
    FmgrInfo info;
    fmgr_info(function_oid, &info);
    LOCAL_FCINFO(call, 0);
    InitFunctionCallInfoData(*call, &info, 0, routine.collation, nullptr, nullptr);
    return compile(call, false);
  });
  // PostgreSQL frees an unused function when it finds that its definition has changed.
  ++function.cfunc.use_count;
  const absl::Cleanup release = [&] { --function.cfunc.use_count; };
  Translator(function, routine).translate_function();
}

}  // namespace mpp
