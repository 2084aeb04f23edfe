#include "formats/inferred_types.h"

#include <arrow/extension_type.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <fmt/format.h>

namespace mpp {

std::string infer_type_name(const arrow::DataType& type, const SourceType& source) {
  using Meaning = SourceType::Meaning;
  using ArrowType = arrow::Type;
  if (type.id() == ArrowType::EXTENSION)
    return infer_type_name(*static_cast<const arrow::ExtensionType&>(type).storage_type(), source);
  if (type.id() == ArrowType::DICTIONARY)
    return infer_type_name(*static_cast<const arrow::DictionaryType&>(type).value_type(), source);
  if (source.meaning == Meaning::kJson) return "pg_catalog.jsonb";
  if (source.meaning == Meaning::kUuid) return "pg_catalog.uuid";
  if (arrow::is_decimal(type.id())) {
    const auto& decimal = static_cast<const arrow::DecimalType&>(type);
    return fmt::format("numeric({},{})", decimal.precision(), decimal.scale());
  }
  switch (type.id()) {
    case ArrowType::BOOL:
      return "boolean";
    case ArrowType::INT8:
    case ArrowType::UINT8:
    case ArrowType::INT16:
      return "smallint";
    case ArrowType::UINT16:
    case ArrowType::INT32:
      return "integer";
    case ArrowType::UINT32:
    case ArrowType::INT64:
      return "bigint";
    case ArrowType::UINT64:
      return "numeric(20,0)";
    case ArrowType::FLOAT:
      return "real";
    case ArrowType::DOUBLE:
      return "double precision";
    case ArrowType::DATE32:
      return "pg_catalog.date";
    case ArrowType::TIME32:
    case ArrowType::TIME64:
      return "time";
    case ArrowType::DURATION:
      return "interval";
    case ArrowType::TIMESTAMP:
      return source.meaning == Meaning::kUtc ||
                     !static_cast<const arrow::TimestampType&>(type).timezone().empty()
                 ? "timestamp with time zone"
                 : "timestamp";
    case ArrowType::BINARY:
    case ArrowType::LARGE_BINARY:
    case ArrowType::BINARY_VIEW:
    case ArrowType::FIXED_SIZE_BINARY:
      return source.meaning == Meaning::kPlain ? "pg_catalog.bytea" : "pg_catalog.text";
    case ArrowType::LIST:
    case ArrowType::LARGE_LIST:
    case ArrowType::FIXED_SIZE_LIST: {
      // Nested lists may have different lengths, unlike the dimensions of an array.
      const arrow::DataType& element = *type.field(0)->type();
      return arrow::is_nested(element.id())
                 ? "pg_catalog.jsonb"
                 : infer_type_name(element, source.children.at(0)) + "[]";
    }
    case ArrowType::STRUCT:
    case ArrowType::MAP:
      return "pg_catalog.jsonb";
    default:
      return "pg_catalog.text";
  }
}

}  // namespace mpp
