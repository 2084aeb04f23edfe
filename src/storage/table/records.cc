#include "storage/table/records.h"

#include "common/serialization.h"
#include "storage/table/version1_records.h"

namespace mpp {
namespace {

// These two define format version 2, and must not change.
using Version2Record = std::variant<NodeRecord, CoverageRecord, PreparedRecord, TableRecord,
                                    SegmentRecord, DeletionRecord, ReplicaRecord>;
using Version2Format = PositionalRecordFormat<
    FirstFields<NodeRecord, 2>, FirstFields<EpochPosition, 6>, FirstFields<PreparedRecord, 4>,
    FirstFields<PreparedRecord::TableLocks, 2>, FirstFields<TableRecord, 3>,
    FirstFields<SegmentRecord, 4>, FirstFields<SegmentMetadata, 11>, FirstFields<SegmentDesign, 3>,
    FirstFields<ColumnBounds, 3>, FirstFields<IntegerRange, 2>, FirstFields<DeletionRecord, 4>,
    FirstFields<ReplicaRecord, 2>>;

Record decode_version2_record(std::string_view bytes) {
  auto old_record = deserialize<Version2Record>(bytes, sqlstate::kDataCorrupted, Version2Format());
  return std::visit([](auto& record) { return Record(std::move(record)); }, old_record);
}

}  // namespace

std::string encode_record(const Record& record) {
  std::string value(1, static_cast<char>(kRecordFormatVersion));
  ByteWriter(value).write(record);
  return value;
}

Record decode_record(RecordId record_id, std::string_view value) {
  if (is_version1_record(value)) return convert_version1_record(value);
  const int version = value.empty() ? 0 : static_cast<uint8_t>(value.front());
  if (version == 2) return decode_version2_record(value.substr(1));
  if (version != kRecordFormatVersion) {
    throw_error(sqlstate::kDataCorrupted,
                "record {} has format version {}, but this build reads only versions 1 to {}",
                record_id, version, kRecordFormatVersion);
  }
  return deserialize<Record>(value.substr(1), sqlstate::kDataCorrupted);
}

}  // namespace mpp
