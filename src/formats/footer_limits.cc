#include "formats/footer_limits.h"

#include <arrow/buffer.h>
#include <thrift/protocol/TCompactProtocol.h>
#include <thrift/transport/TBufferTransports.h>
#include <boost/endian/conversion.hpp>

#include "formats/arrow_module.h"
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

class FooterScanner {
 public:
  FooterScanner(Protocol& protocol, const std::string& path, size_t max_bytes)
      : protocol_(protocol), path_(path), max_bytes_(max_bytes) {}

  void scan_footer() {
    read_struct([&](int16_t id, TType type) {
      if (id == kSchemaFieldId && type == TType::T_LIST) return scan_schema();
      skip_value(type);
    });
  }

 private:
  template <typename ReadField>
  void read_struct(ReadField read_field) {
    std::string name;
    TType type{};
    int16_t id = 0;
    protocol_.readStructBegin(name);
    while (protocol_.readFieldBegin(name, type, id), type != TType::T_STOP) read_field(id, type);
    protocol_.readStructEnd();
  }

  template <typename ReadElement>
  void read_list(ReadElement read_element) {
    // Upper bounds of the decoded elements. The two outer levels have the row groups and their
    // column chunks.
    const size_t element_bytes = list_depth_ < 2 ? 1024 : 64;
    TType type{};
    uint32_t element_count = 0;
    protocol_.readListBegin(type, element_count);
    decoded_bytes_ += element_count * element_bytes;
    if (decoded_bytes_ > max_bytes_)
      check_status(arrow::Status::OutOfMemory(describe_exceeded_limit(max_bytes_)), path_);
    ++list_depth_;
    for (uint32_t index = 0; index < element_count; ++index) read_element(type);
    --list_depth_;
  }

  void skip_value(TType type) {
    const thrift::protocol::TInputRecursionTracker recursion_limit(protocol_);
    if (type == TType::T_STRUCT) {
      read_struct([this](int16_t /*id*/, TType field_type) { skip_value(field_type); });
    } else if (type == TType::T_LIST) {
      read_list([this](TType element_type) { skip_value(element_type); });
    } else {
      protocol_.skip(type);
    }
  }

  // The elements are in depth-first order.
  void scan_schema() {
    // The unread children of each open group.
    std::vector<int32_t> child_counts;
    read_list([&](TType /*element_type*/) {
      int32_t child_count = 0;
      read_struct([&](int16_t id, TType type) {
        if (id != kChildCountFieldId || type != TType::T_I32) return skip_value(type);
        protocol_.readI32(child_count);
      });
      while (!child_counts.empty() && child_counts.back() <= 0) child_counts.pop_back();
      if (!child_counts.empty()) --child_counts.back();
      child_counts.push_back(child_count);
      if (child_counts.size() <= kMaxSchemaDepth) return;
      throw_error(sqlstate::kProgramLimitExceeded,
                  "the schema of file \"{}\" has more than {} levels", path_, kMaxSchemaDepth);
    });
  }

  Protocol& protocol_;
  const std::string& path_;
  const size_t max_bytes_;
  size_t decoded_bytes_ = 0;
  int list_depth_ = 0;
};

}  // namespace

void check_footer_limits(arrow::io::RandomAccessFile& input, const std::string& path,
                         size_t max_bytes) {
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
    FooterScanner(protocol, path, max_bytes).scan_footer();
  } catch (const thrift::TException& error) {
    check_status(arrow::Status::Invalid("the footer is damaged: ", error.what()), path);
  }
}

}  // namespace mpp
