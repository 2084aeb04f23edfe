#include "formats/schema_depth.h"

#include <arrow/buffer.h>
#include <thrift/protocol/TCompactProtocol.h>
#include <thrift/transport/TBufferTransports.h>
#include <boost/endian/conversion.hpp>

#include "formats/arrow_status.h"

namespace mpp {
namespace {

namespace thrift = apache::thrift;
using Protocol = thrift::protocol::TCompactProtocolT<thrift::transport::TMemoryBuffer>;
using thrift::protocol::TType;

constexpr size_t kMaxSchemaDepth = 256;
// The footer's length and the magic number.
constexpr int64_t kTrailerBytes = 8;
// FileMetaData.schema and SchemaElement.num_children of parquet.thrift.
constexpr int16_t kSchemaFieldId = 2;
constexpr int16_t kChildCountFieldId = 5;

// Reads a struct, and calls `read_field` for each field with that id and type.
template <typename ReadField>
void read_struct(Protocol& protocol, int16_t field_id, TType field_type, ReadField read_field) {
  std::string name;
  TType type{};
  int16_t id = 0;
  protocol.readStructBegin(name);
  while (protocol.readFieldBegin(name, type, id), type != TType::T_STOP) {
    if (id == field_id && type == field_type) {
      read_field();
    } else {
      protocol.skip(type);
    }
  }
  protocol.readStructEnd();
}

// The elements are in depth-first order.
void check_elements(Protocol& protocol, const std::string& path) {
  TType type{};
  uint32_t element_count = 0;
  protocol.readListBegin(type, element_count);
  // The unread children of each open group.
  std::vector<int32_t> child_counts;
  for (uint32_t index = 0; index < element_count; ++index) {
    int32_t child_count = 0;
    read_struct(protocol, kChildCountFieldId, TType::T_I32, [&] { protocol.readI32(child_count); });
    while (!child_counts.empty() && child_counts.back() <= 0) child_counts.pop_back();
    if (!child_counts.empty()) --child_counts.back();
    child_counts.push_back(child_count);
    if (child_counts.size() <= kMaxSchemaDepth) continue;
    throw_error(sqlstate::kProgramLimitExceeded,
                "the schema of file \"{}\" has more than {} levels", path, kMaxSchemaDepth);
  }
}

}  // namespace

void check_schema_depth(arrow::io::RandomAccessFile& input, const std::string& path) {
  const int64_t footer_end = get_result_value(input.GetSize(), path) - kTrailerBytes;
  if (footer_end < 0) return;
  const auto read_range = [&](int64_t offset, int64_t byte_count) {
    return get_result_value(input.ReadAt(offset, byte_count, /*allow_short_read=*/false), path);
  };
  const auto trailer = read_range(footer_end, kTrailerBytes);
  const uint32_t footer_bytes = boost::endian::load_little_u32(trailer->data());
  if (!std::string_view(*trailer).ends_with("PAR1") || footer_bytes > footer_end) return;
  const auto footer = read_range(footer_end - footer_bytes, footer_bytes);
  const auto configuration = std::make_shared<thrift::TConfiguration>(INT32_MAX);
  // Thrift allocates a string before it reads the bytes.
  Protocol protocol(std::make_shared<thrift::transport::TMemoryBuffer>(
                        const_cast<uint8_t*>(footer->data()), footer_bytes,
                        thrift::transport::TMemoryBuffer::OBSERVE, configuration),
                    /*string_limit=*/static_cast<int32_t>(footer_bytes), /*container_limit=*/0);
  try {
    read_struct(protocol, kSchemaFieldId, TType::T_LIST, [&] { check_elements(protocol, path); });
  } catch (const thrift::TException& error) {
    check_status(arrow::Status::Invalid("the footer is damaged: ", error.what()), path);
  }
}

}  // namespace mpp
