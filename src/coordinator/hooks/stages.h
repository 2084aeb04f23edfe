#pragma once

// A hook is an array of stages. A stage receives the hook's arguments, the call, and a function
// that runs the remaining stages. PostgreSQL's errors pass through these frames, so none holds an
// object with a destructor.

#include <cstddef>
#include <iterator>
#include <type_traits>

namespace mpp {

template <typename Call, typename Result = void>
using Stage = Result (*)(Call, Result (*)(Call));

// Runs the stages from `kIndex` on, and within the last of them `kHostStep`.
template <const auto& kStages, auto kHostStep, size_t kIndex = 0, typename Call>
std::invoke_result_t<decltype(kHostStep), Call> run_stages(Call call) {
  if constexpr (kIndex == std::size(kStages)) {
    return kHostStep(call);
  } else {
    return kStages[kIndex](call, run_stages<kStages, kHostStep, kIndex + 1, Call>);
  }
}

// Passes `kFunction` what it accepts: the call, the statement that get_statement(call) points to,
// or neither. `rest` follows that argument.
template <auto kFunction, typename Call, typename... Rest>
auto invoke_with_call(Call call, Rest... rest) {
  if constexpr (std::is_invocable_v<decltype(kFunction), Call, Rest...>) {
    return kFunction(call, rest...);
  } else if constexpr (std::is_invocable_v<decltype(kFunction), Rest...>) {
    return kFunction(rest...);
  } else if constexpr (std::is_invocable_v<decltype(kFunction), decltype(get_statement(call)),
                                           Rest...>) {
    return kFunction(get_statement(call), rest...);
  } else {
    return kFunction(*get_statement(call), rest...);
  }
}

// These three make a stage of a function that runs before the remaining stages, after them, or that
// receives them as a callback without arguments.
template <auto kFunction, typename Call, typename Result>
Result run_before(Call call, Result (*next_stage)(Call)) {
  invoke_with_call<kFunction>(call);
  return next_stage(call);
}

template <auto kFunction, typename Call>
void run_after(Call call, void (*next_stage)(Call)) {
  next_stage(call);
  invoke_with_call<kFunction>(call);
}

template <auto kFunction, typename Call, typename Result>
Result run_around(Call call, Result (*next_stage)(Call)) {
  return invoke_with_call<kFunction>(call, [&] { return next_stage(call); });
}

}  // namespace mpp
