#pragma once

// Finds what a function's definition refers to, without parsing it. Functions throw PostgresError.

#include <span>
#include <string>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// parser/scanner.h fixes these codes, whose names are in a header that is not installed.
enum TokenCode : uint16_t {
  kIdentifier = 258,
  kUnicodeIdentifier = 259,
  kString = 261,
  kOperator = 265,
  kColonEquals = 270,
  kLessEquals = 272,
  kFirstKeyword = 275
};

// A keyword has the code kIdentifier, and any other single character is its own code.
struct Token {
  int code = 0;
  std::string text;
};

// The first token is an added semicolon. Returns nothing if PostgreSQL's lexer refuses `source`.
std::vector<Token> split_tokens(const char* source);

// Returns an empty token if `index` is out of range.
const Token& get_token(std::span<const Token> tokens, size_t index);

// C-style code. Searches all schemas. `cache_id` is a system cache whose first key is the name.
List* list_named_objects(int cache_id, const std::string& name);

// C-style code. Returns NIL unless `function_oid` is an aggregate.
List* list_support_functions(Oid function_oid);

}  // namespace mpp
