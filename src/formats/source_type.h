#pragma once

#include <parquet/arrow/schema.h>

#include <string>
#include <vector>

namespace mpp {

// What the Parquet type of a value says beyond its Arrow type.
struct SourceType {
  enum class Meaning : uint8_t { kPlain, kString, kJson, kUuid, kUtc, kUnsupported };

  Meaning meaning = Meaning::kPlain;
  // Of kUnsupported.
  std::string name;
  // Those of the Arrow type: a list's element, a struct's fields, or the struct of a map's entries.
  std::vector<SourceType> children;
};

SourceType describe_source_type(const parquet::arrow::SchemaField& field,
                                const parquet::SchemaDescriptor& schema);

}  // namespace mpp
