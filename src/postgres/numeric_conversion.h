#pragma once

// Direct conversion between PostgreSQL's stored numeric format and scaled integers.

#include <optional>

#include "common/decimal.h"
#include "postgres/server.h"

namespace mpp {

// `payload` is a detoasted numeric without its varlena header. Returns nullopt for NaN, the
// infinities and values of more than 36 digits.
std::optional<Decimal> decode_numeric(std::string_view payload);

// Allocates a numeric with display scale `decimal.scale`. Throws std::bad_alloc.
Datum encode_numeric(Decimal decimal);

}  // namespace mpp
