#pragma once

#include <span>
#include <string>
#include <vector>

#include "coordinator/analysis/function_source.h"

namespace mpp {

struct OperatorName {
  // Empty if the parser searches the path.
  std::string schema;
  std::string name;
};

// Returns at least the operators that the parser looks up for the body of a SQL or PL/pgSQL
// function, including those that a keyword implies. `tokens` is a result of split_tokens().
std::vector<OperatorName> list_source_operators(std::span<const Token> tokens);

}  // namespace mpp
