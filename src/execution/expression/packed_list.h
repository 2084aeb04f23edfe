#pragma once

#include <string_view>

namespace mpp {

// A kFunction with this text is a kInList that has only its operand as an argument. Its `value` is
// encode_batch() of the elements, none of which is NULL. That takes a small fraction of the
// memory of their Expressions.
inline constexpr std::string_view kPackedListFunction = "in_packed_list";

}  // namespace mpp
