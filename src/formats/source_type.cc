#include "formats/source_type.h"

namespace mpp {
namespace {

using Meaning = SourceType::Meaning;
using LogicalKind = parquet::LogicalType::Type;

SourceType describe_leaf(const parquet::ColumnDescriptor& leaf) {
  for (const auto* node = leaf.schema_node()->parent(); node != nullptr; node = node->parent()) {
    if (node->logical_type()->is_variant()) return {Meaning::kUnsupported, "VARIANT"};
  }
  if (leaf.physical_type() == parquet::Type::INT96) return {Meaning::kUtc};
  const parquet::LogicalType& type = *leaf.logical_type();
  switch (type.type()) {
    case LogicalKind::ENUM:
      return {Meaning::kString};
    case LogicalKind::JSON:
      return {Meaning::kJson};
    case LogicalKind::UUID:
      return {Meaning::kUuid};
    case LogicalKind::TIME:
      return {static_cast<const parquet::TimeLogicalType&>(type).is_adjusted_to_utc()
                  ? Meaning::kUtc
                  : Meaning::kPlain};
    // Arrow's type has the whole meaning of these. The last three are binary values.
    case LogicalKind::NONE:
    case LogicalKind::NIL:
    case LogicalKind::STRING:
    case LogicalKind::DECIMAL:
    case LogicalKind::DATE:
    case LogicalKind::TIMESTAMP:
    case LogicalKind::INT:
    case LogicalKind::BSON:
    case LogicalKind::GEOMETRY:
    case LogicalKind::GEOGRAPHY:
      return {};
    default:
      return {Meaning::kUnsupported, type.ToString()};
  }
}

}  // namespace

SourceType describe_source_type(const parquet::arrow::SchemaField& field,
                                const parquet::SchemaDescriptor& schema) {
  if (field.is_leaf()) return describe_leaf(*schema.Column(field.column_index));
  SourceType type;
  for (const auto& child : field.children)
    type.children.push_back(describe_source_type(child, schema));
  return type;
}

}  // namespace mpp
