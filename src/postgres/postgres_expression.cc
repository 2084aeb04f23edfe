#include "postgres/postgres_expression.h"

#include <absl/base/no_destructor.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <list>
#include <optional>

#include "common/batch_limiter.h"
#include "execution/expression/time_zone.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"
#include "postgres/interruptible_expression.h"
#include "postgres/postgres_objects.h"
#include "postgres/routine_interpreter.h"
#include "postgres/set_function_call.h"
#include "postgres/time_zone_data.h"

extern "C" {
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "nodes/params.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// An evaluator keeps the compiled form of long expressions, such as lists of constants.
constexpr size_t kMinCachedTextBytes = size_t{16} << 10;
constexpr size_t kMaxTotalCachedTextBytes = size_t{16} << 20;
constexpr std::chrono::milliseconds kMaxIgnoredPreparationTime{1};

bool collect_parameters(Node* node, void* parameters) {
  if (node == nullptr) return false;
  if (IsA(node, Param)) {
    auto** list = static_cast<List**>(parameters);
    *list = lappend(*list, node);
  }
  return expression_tree_walker_impl(node, collect_parameters, parameters);
}

struct MemoryContextDeleter {
  void operator()(MemoryContext context) const { MemoryContextDelete(context); }
};

using Converters = std::vector<std::optional<DatumConverter>>;

// `evaluate_row` is C-style code, and runs in `row_memory`. All rows are evaluated if `should_stop`
// is null. Otherwise the rows after the first run for at least `preparation_time`, because the
// request for the remaining rows may need that time again.
Vector evaluate_rows(uint32_t row_count, Type result_type, MemoryContext row_memory,
                     const std::atomic<bool>* should_stop, Clock::duration preparation_time,
                     auto evaluate_row) {
  const DatumConverter converter(result_type);
  VectorBuilder builder(result_type.id);
  const MemoryContextScope scope(row_memory);
  call_postgres([&] {
    Clock::time_point earliest_stop_time;
    for (uint32_t row_index = 0; row_index < row_count; ++row_index) {
      CHECK_FOR_INTERRUPTS();
      MemoryContextReset(row_memory);
      const NullableDatum result = evaluate_row(row_index);
      converter.append_datum(builder, result.value, result.isnull);
      if (should_stop == nullptr) continue;
      if (row_index == 0 && preparation_time > kMaxIgnoredPreparationTime)
        earliest_stop_time = Clock::now() + preparation_time;
      if ((*should_stop && Clock::now() >= earliest_stop_time) ||
          builder.get_byte_count() >= kMaxBatchStringBytes) {
        break;
      }
    }
  });
  return builder.finish();
}

class CompiledCall {
 public:
  CompiledCall(const std::string& text, size_t argument_count) : converters_(argument_count) {
    Node* expression = nullptr;
    List* parameters = NIL;
    MemoryContext caller_context = CurrentMemoryContext;
    call_postgres([&] {
      // The executor's contexts may be deleted before this object is, so the parent is the root.
      memory_.reset(AllocSetContextCreate(TopMemoryContext, "mpp call", ALLOCSET_SMALL_SIZES));
      MemoryContextSwitchTo(memory_.get());
      expression = static_cast<Node*>(stringToNode(text.c_str()));
      collect_parameters(expression, &parameters);
      if (IsA(expression, FuncExpr) && castNode(FuncExpr, expression)->funcretset) {
        set_function_ = reinterpret_cast<Expr*>(expression);
      } else {
        state_ = compile_interruptible_expression(reinterpret_cast<Expr*>(expression));
      }
      context_ = CreateStandaloneExprContext();
      context_->ecxt_param_list_info = makeParamList(static_cast<int>(argument_count));
      MemoryContextSwitchTo(caller_context);
    });
    foreach_node(Param, parameter, parameters) {
      const auto index = static_cast<size_t>(parameter->paramid - 1);
      if (index >= argument_count) {
        throw_error(sqlstate::kProtocolViolation,
                    "PostgreSQL expression uses ${} but has {} arguments", parameter->paramid,
                    argument_count);
      }
      context_->ecxt_param_list_info->params[index] = {.ptype = parameter->paramtype};
      converters_[index].emplace(get_engine_type(parameter->paramtype, -1));
    }
    result_type_ = get_engine_type(exprType(expression), -1);
  }

  Vector evaluate(const Batch& arguments, const std::atomic<bool>* should_stop = nullptr,
                  Clock::duration preparation_time = {}) {
    if (set_function_ != nullptr) {
      return evaluate_set_function(
          set_function_, context_->ecxt_param_list_info, arguments,
          [&](uint32_t row_index) { bind_arguments(arguments, row_index); }, should_stop);
    }
    return evaluate_rows(arguments.row_count, result_type_, context_->ecxt_per_tuple_memory,
                         should_stop, preparation_time, [&](uint32_t row_index) {
                           bind_arguments(arguments, row_index);
                           NullableDatum result;
                           result.value = ExecEvalExpr(state_, context_, &result.isnull);
                           return result;
                         });
  }

 private:
  // C-style code.
  void bind_arguments(const Batch& arguments, uint32_t row_index) {
    for (size_t index = 0; index < converters_.size(); ++index) {
      if (!converters_[index]) continue;
      ParamExternData& parameter = context_->ecxt_param_list_info->params[index];
      parameter.value =
          converters_[index]->to_datum(arguments.columns[index], row_index, parameter.isnull);
    }
  }

  std::unique_ptr<MemoryContextData, MemoryContextDeleter> memory_;
  // One of these two is set.
  Expr* set_function_ = nullptr;
  ExprState* state_ = nullptr;
  ExprContext* context_ = nullptr;
  Converters converters_;
  Type result_type_;
};

class CompiledCallCache {
 public:
  // Returns null if no call with `text` is stored.
  std::unique_ptr<CompiledCall> take_call(const std::string& text) {
    const auto entry = std::ranges::find(entries_, text, &Entry::text);
    if (entry == entries_.end()) return nullptr;
    std::unique_ptr<CompiledCall> call = std::move(entry->call);
    text_bytes_ -= text.size();
    entries_.erase(entry);
    return call;
  }

  void store_call(const std::string& text, std::unique_ptr<CompiledCall> call) {
    if (text.size() < kMinCachedTextBytes || text.size() > kMaxTotalCachedTextBytes) return;
    entries_.push_back({text, std::move(call)});
    for (text_bytes_ += text.size(); text_bytes_ > kMaxTotalCachedTextBytes; entries_.pop_front()) {
      text_bytes_ -= entries_.front().text.size();
    }
  }

 private:
  struct Entry {
    std::string text;
    std::unique_ptr<CompiledCall> call;
  };

  // The least recently used entry is first.
  std::list<Entry> entries_;
  size_t text_bytes_ = 0;
};

Vector describe_time_zones(const Vector& names) {
  VectorBuilder builder(TypeId::kText);
  for (uint32_t row = 0; row < names.row_count; ++row) {
    const auto rules = describe_named_time_zone(std::get<std::string>(names.get_value(row)));
    builder.append_value(rules ? Value(*rules) : Value());
  }
  return builder.finish();
}

class LocalPostgresEvaluator final : public PostgresEvaluator {
 public:
  Vector evaluate(const Expression& call, const Batch& arguments,
                  const EvaluationContext& /*context*/) override {
    if (call.text == kTimeZoneRulesCall) return describe_time_zones(arguments.columns.at(0));
    // An exception must not leave a context current that the destructor deletes.
    const MemoryContextScope scope(CurrentMemoryContext);
    std::unique_ptr<CompiledCall>& compiled = calls_[call.text];
    if (!compiled) compiled = std::make_unique<CompiledCall>(call.text, arguments.columns.size());
    return compiled->evaluate(arguments);
  }

 private:
  absl::flat_hash_map<std::string, std::unique_ptr<CompiledCall>> calls_;
};

}  // namespace

Vector evaluate_postgres_prefix(const std::string& text, const Batch& arguments,
                                const std::atomic<bool>& should_stop) {
  if (text == kTimeZoneRulesCall) return describe_time_zones(arguments.columns.at(0));
  static absl::NoDestructor<CompiledCallCache> cache;
  const Clock::time_point start_time = Clock::now();
  // After an error, `call` may have a partly built hash table, and does not return to the cache.
  std::unique_ptr<CompiledCall> call = cache->take_call(text);
  const MemoryContextScope scope(CurrentMemoryContext);
  if (!call) call = std::make_unique<CompiledCall>(text, arguments.columns.size());
  Vector result = call->evaluate(arguments, &should_stop, Clock::now() - start_time);
  cache->store_call(text, std::move(call));
  return result;
}

Vector evaluate_routine_prefix(std::span<const Routine> routines, const Batch& arguments,
                               const std::atomic<bool>& should_stop) {
  const Clock::time_point start_time = Clock::now();
  Converters converters(arguments.columns.size());
  for (size_t index = 0; index < converters.size(); ++index) {
    const Oid type_oid = routines.back().variable_types.at(index);
    if (type_oid != InvalidOid) converters[index].emplace(get_engine_type(type_oid, -1));
  }
  RoutineState& state = *call_postgres([&] { return prepare_routines(routines); });
  std::vector<NullableDatum> values(converters.size());
  return evaluate_rows(arguments.row_count, get_engine_type(routines.back().result_type, -1),
                       call_postgres(CreateStandaloneExprContext)->ecxt_per_tuple_memory,
                       &should_stop, Clock::now() - start_time, [&](uint32_t row_index) {
                         for (size_t index = 0; index < converters.size(); ++index) {
                           if (!converters[index]) continue;
                           values[index].value = converters[index]->to_datum(
                               arguments.columns[index], row_index, values[index].isnull);
                         }
                         return call_routine(state, values);
                       });
}

std::unique_ptr<PostgresEvaluator> make_local_postgres_evaluator() {
  return std::make_unique<LocalPostgresEvaluator>();
}

}  // namespace mpp
