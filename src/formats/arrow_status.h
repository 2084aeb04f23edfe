#pragma once

#include <arrow/result.h>
#include <parquet/exception.h>

#include "common/error.h"

namespace mpp {

inline void check_status(const arrow::Status& status, std::string_view path) {
  if (status.ok()) return;
  throw_error(status.IsOutOfMemory() ? sqlstate::kOutOfMemory : sqlstate::kBadCopyFileFormat,
              "could not read file \"{}\": {}", path, status.message());
}

template <typename T>
T get_result_value(arrow::Result<T> result, std::string_view path) {
  check_status(result.status(), path);
  return std::move(result).ValueUnsafe();
}

// For the functions of libparquet that throw instead of returning a status.
template <typename Function>
auto call_parquet(std::string_view path, Function function) {
  try {
    return function();
  } catch (const parquet::ParquetException& error) {
    throw_error(sqlstate::kBadCopyFileFormat, "could not read file \"{}\": {}", path, error.what());
  }
}

}  // namespace mpp
