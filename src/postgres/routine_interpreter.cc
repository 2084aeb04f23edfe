// All of this file is C-style code: no object here has a destructor.

#include "postgres/routine_interpreter.h"

#include <algorithm>

#include "postgres/interruptible_expression.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/params.h"
#include "utils/builtins.h"
#include "utils/datum.h"
#include "utils/expandeddatum.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

using Kind = RoutineStatement::Kind;

// Running statements gives one of these, or the index of the block to leave.
constexpr int32_t kProceed = -1;
constexpr int32_t kReturned = -2;

template <typename T>
std::span<T> allocate_zeroed(size_t count) {
  return {static_cast<T*>(palloc0(count * sizeof(T))), count};
}

}  // namespace

struct RoutineState {
  struct Variable {
    NullableDatum datum;
    Oid type_oid;
    int16 length;
    bool is_passed_by_value;
    // The value is a copy in `variable_memory`.
    bool is_owned;
  };
  struct Statement {
    Kind kind;
    int32_t index;
    ExprState* expression;
    std::span<Statement> body;
    std::span<Statement> alternative;
  };
  struct Call {
    RoutineState* callee;
    std::span<ExprState*> arguments;
  };

  bool is_strict;
  std::span<Variable> variables;
  Variable result;
  std::span<Statement> body;
  std::span<Call> calls;
  ExprContext* context;
  MemoryContext variable_memory;
  // Null unless it is a C function.
  FunctionCallInfo c_call;
};

namespace {

using Variable = RoutineState::Variable;
using Statement = RoutineState::Statement;

ExprState* prepare_expression(const std::string& text) {
  return text.empty()
             ? nullptr
             : compile_interruptible_expression(static_cast<Expr*>(stringToNode(text.c_str())));
}

std::span<Statement> prepare_statements(std::span<const RoutineStatement> definitions) {
  check_stack_depth();
  const std::span statements = allocate_zeroed<Statement>(definitions.size());
  std::ranges::transform(definitions, statements.begin(), [](const RoutineStatement& definition) {
    return Statement{definition.kind, definition.index, prepare_expression(definition.expression),
                     prepare_statements(definition.body),
                     prepare_statements(definition.alternative)};
  });
  return statements;
}

Variable prepare_variable(Oid type_oid) {
  Variable variable{.datum = {.isnull = true}, .type_oid = type_oid};
  if (type_oid != InvalidOid)
    get_typlenbyval(type_oid, &variable.length, &variable.is_passed_by_value);
  return variable;
}

FunctionCallInfo prepare_c_call(const Routine& routine) {
  const auto argument_count = static_cast<short>(routine.variable_types.size());
  FmgrInfo& function = allocate_zeroed<FmgrInfo>(1)[0];
  function.fn_addr = reinterpret_cast<PGFunction>(
      load_external_function(routine.library.c_str(), routine.symbol.c_str(), true, nullptr));
  function.fn_nargs = argument_count;
  function.fn_strict = routine.is_strict;
  function.fn_mcxt = CurrentMemoryContext;
  auto* call = static_cast<FunctionCallInfo>(palloc0(SizeForFunctionCallInfo(argument_count)));
  InitFunctionCallInfoData(*call, &function, argument_count, routine.collation, nullptr, nullptr);
  return call;
}

NullableDatum evaluate_expression(RoutineState& state, ExprState* expression) {
  NullableDatum result;
  result.value = ExecEvalExprSwitchContext(expression, state.context, &result.isnull);
  return result;
}

ParamExternData* fetch_parameter(ParamListInfo parameters, int id, bool /*is_speculative*/,
                                 ParamExternData* result) {
  auto& state = *static_cast<RoutineState*>(parameters->paramFetchArg);
  if (id < kFirstCallParameter) {
    const Variable& variable = state.variables[id - 1];
    *result = {variable.datum.value, variable.datum.isnull, 0, variable.type_oid};
    return result;
  }
  const RoutineState::Call& call = state.calls[id - kFirstCallParameter];
  NullableDatum arguments[FUNC_MAX_ARGS];
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    arguments[index] = evaluate_expression(state, call.arguments[index]);
  }
  const NullableDatum datum = call_routine(*call.callee, {arguments, call.arguments.size()});
  *result = {datum.value, datum.isnull, 0, call.callee->result.type_oid};
  return result;
}

NullableDatum copy_datum(NullableDatum datum, const Variable& variable) {
  if (!datum.isnull)
    datum.value = datumCopy(datum.value, variable.is_passed_by_value, variable.length);
  return datum;
}

void assign_variable(RoutineState& state, Variable& variable, NullableDatum datum) {
  MemoryContext caller_context = MemoryContextSwitchTo(state.variable_memory);
  datum = copy_datum(datum, variable);
  MemoryContextSwitchTo(caller_context);
  if (variable.is_owned) pfree(DatumGetPointer(variable.datum.value));
  variable.datum = datum;
  variable.is_owned = !datum.isnull && !variable.is_passed_by_value;
}

int32_t run_statements(RoutineState& state, std::span<const Statement> statements);

int32_t run_with_handlers(RoutineState& state, const Statement& statement) {
  MemoryContext caller_context = CurrentMemoryContext;
  ResourceOwner caller_owner = CurrentResourceOwner;
  volatile int32_t outcome = kProceed;
  const Statement* volatile handler = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(caller_context);
  PG_TRY();
  {
    outcome = run_statements(state, statement.body);
    ReleaseCurrentSubTransaction();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(state.context->ecxt_per_tuple_memory);
    ErrorData* error = CopyErrorData();
    FlushErrorState();
    RollbackAndReleaseCurrentSubTransaction();
    const int code = error->sqlerrcode;
    const auto match = std::ranges::find_if(statement.alternative, [=](const Statement& candidate) {
      return candidate.index == kOtherErrors || candidate.index == code ||
             candidate.index == ERRCODE_TO_CATEGORY(code);
    });
    if (match == statement.alternative.end() || code == ERRCODE_QUERY_CANCELED) ReThrowError(error);
    handler = &*match;
  }
  PG_END_TRY();
  MemoryContextSwitchTo(caller_context);
  CurrentResourceOwner = caller_owner;
  return handler != nullptr ? run_statements(state, handler->body) : outcome;
}

int32_t run_statement(RoutineState& state, const Statement& statement) {
  NullableDatum datum{};
  if (statement.expression != nullptr) {
    ResetExprContext(state.context);
    datum = evaluate_expression(state, statement.expression);
  }
  int32_t outcome = kProceed;
  switch (statement.kind) {
    case Kind::kAssign:
      assign_variable(state, state.variables[statement.index], datum);
      return kProceed;
    case Kind::kIf:
      return run_statements(state, !datum.isnull && DatumGetBool(datum.value)
                                       ? statement.body
                                       : statement.alternative);
    case Kind::kReturn:
      state.result.datum = copy_datum(datum, state.result);
      return kReturned;
    case Kind::kRaise:
      ereport(ERROR, errcode(statement.index),
              errmsg_internal("%s", TextDatumGetCString(datum.value)));
    case Kind::kLoop:
      while (outcome == kProceed) outcome = run_statements(state, statement.body);
      return outcome;
    case Kind::kExit:
      return statement.index;
    case Kind::kTry:
      return run_with_handlers(state, statement);
    default:
      outcome = run_statements(state, statement.body);
      return outcome == statement.index ? kProceed : outcome;
  }
}

int32_t run_statements(RoutineState& state, std::span<const Statement> statements) {
  CHECK_FOR_INTERRUPTS();
  for (const Statement& statement : statements) {
    if (const int32_t outcome = run_statement(state, statement); outcome != kProceed)
      return outcome;
  }
  return kProceed;
}

}  // namespace

RoutineState* prepare_routines(std::span<const Routine> routines) {
  const std::span states = allocate_zeroed<RoutineState>(routines.size());
  for (size_t index = 0; index < routines.size(); ++index) {
    const Routine& routine = routines[index];
    RoutineState& state = states[index];
    state.is_strict = routine.is_strict;
    state.result = prepare_variable(routine.result_type);
    if (!routine.symbol.empty()) {
      state.c_call = prepare_c_call(routine);
      continue;
    }
    state.variables = allocate_zeroed<Variable>(routine.variable_types.size());
    std::ranges::transform(routine.variable_types, state.variables.begin(), prepare_variable);
    state.body = prepare_statements(routine.body);
    state.calls = allocate_zeroed<RoutineState::Call>(routine.calls.size());
    std::ranges::transform(routine.calls, state.calls.begin(), [&](const RoutineCall& call) {
      const std::span arguments = allocate_zeroed<ExprState*>(call.arguments.size());
      std::ranges::transform(call.arguments, arguments.begin(), prepare_expression);
      return RoutineState::Call{&states[call.routine_index], arguments};
    });
    state.variable_memory =
        AllocSetContextCreate(CurrentMemoryContext, "mpp variables", ALLOCSET_SMALL_SIZES);
    state.context = CreateStandaloneExprContext();
    ParamListInfo parameters = state.context->ecxt_param_list_info = makeParamList(0);
    parameters->paramFetch = fetch_parameter;
    parameters->paramFetchArg = &state;
    parameters->numParams = kFirstCallParameter + static_cast<int>(routine.calls.size());
  }
  return &states.back();
}

NullableDatum call_routine(RoutineState& state, std::span<const NullableDatum> arguments) {
  if (state.is_strict && std::ranges::any_of(arguments, &NullableDatum::isnull))
    return {.isnull = true};
  if (state.c_call != nullptr) {
    std::ranges::copy(arguments, state.c_call->args);
    state.c_call->isnull = false;
    const Datum value = FunctionCallInvoke(state.c_call);
    return {value, state.c_call->isnull};
  }
  MemoryContextReset(state.variable_memory);
  for (Variable& variable : state.variables) variable.is_owned = false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    Variable& variable = state.variables[index];
    const auto [value, is_null] = arguments[index];
    // The body may read an argument several times, so no function may modify it in place.
    variable.datum = {MakeExpandedObjectReadOnly(value, is_null, variable.length), is_null};
  }
  run_statements(state, state.body);
  return state.result.datum;
}

}  // namespace mpp
