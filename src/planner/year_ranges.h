#pragma once

#include <vector>

#include "execution/expression.h"

namespace mpp {

// If `filter` compares the year of a date or timestamp column with a constant, returns the
// equivalent comparisons of the column itself, which have statistics and skip row groups.
std::vector<Expression> convert_year_comparison(const Expression& filter);

// `column` is a date or a timestamp.
Expression make_is_infinite(const Expression& column);

}  // namespace mpp
