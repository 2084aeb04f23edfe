#pragma once

// Comparison of the opaque types whose bytes decide it: enums, bytea and a few identifier types.

#include "coordinator/query/binder/expression_builder.h"

namespace mpp {

// Returns whether the engine can test two values of `type` for equality, after get_equality_key().
bool has_native_equality(Type type);

// As has_native_equality(), for the default order and get_order_key().
bool has_native_order(Type type);
bool is_enum(Type type);

// These two evaluate an enum `value` once per label, so it must not be volatile.
Expression get_order_key(Expression value);
Expression get_enum_label(const Expression& value);

// Returns each label that the transaction may use and the bytes of its value, sorted by label.
std::vector<std::pair<std::string, std::string>> list_enum_values(Type type);

// Returns whether the operator is the equality of citext, hstore or ltree.
bool is_extension_equality(Oid operator_oid);
// Returns whether get_grouping_key() converts values of the type: those three, jsonb and most
// arrays.
bool has_grouping_key(Type type);
// Returns a string that is equal for equal values of such a type, or else `value` itself.
Expression get_grouping_key(Expression value);

// How an array stores each element. A `length` of -1 means a varlena.
struct ElementLayout {
  int16 length = 0;
  int64_t alignment = 1;
};

ElementLayout get_element_layout(Oid element_oid);

}  // namespace mpp
