#pragma once

// A user's function in a form that needs no user catalog. Its expressions are nodeToString() of
// trees with only built-in functions, in which the parameter $N is variable N - 1.

#include <cstdint>
#include <string>
#include <vector>

namespace mpp {

// Parameter kFirstCallParameter + N stands for the result of Routine::calls[N].
inline constexpr int kFirstCallParameter = 1 << 20;
// The `index` of a kHandler for all errors.
inline constexpr int32_t kOtherErrors = -1;

struct RoutineStatement {
  enum class Kind : uint8_t {
    kAssign,   // Sets variable `index` to `expression`.
    kIf,       // Runs `body` if `expression` is true, and otherwise `alternative`.
    kReturn,   // Returns `expression`.
    kRaise,    // Raises the error code `index` with the message `expression`.
    kBlock,    // Runs `body`, which may leave the block by its `index`.
    kLoop,     // Repeats `body`.
    kExit,     // Leaves the block `index`.
    kTry,      // Runs `body`, and after an error the first matching kHandler in `alternative`.
    kHandler,  // Runs `body`. It matches the error code or category `index`.
  };

  Kind kind = Kind::kBlock;
  int32_t index = 0;
  std::string expression;
  std::vector<RoutineStatement> body;
  std::vector<RoutineStatement> alternative;
};

struct RoutineCall {
  uint32_t routine_index = 0;
  std::vector<std::string> arguments;
};

struct Routine {
  bool is_strict = false;
  // Built-in types with the same representation as the real ones. The arguments come first. An
  // unused variable has InvalidOid.
  std::vector<uint32_t> variable_types;
  uint32_t result_type = 0;
  std::vector<RoutineStatement> body;
  // A routine calls only those before it in its list, so none is recursive.
  std::vector<RoutineCall> calls;

  // A C function of an extension has these instead of a body.
  std::string library;
  std::string symbol;
  uint32_t collation = 0;
};

}  // namespace mpp
