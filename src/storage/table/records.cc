#include "storage/table/records.h"

#include "common/serialization.h"

namespace mpp {
namespace {

std::string encode_record(const Record& record) {
  std::string value(1, static_cast<char>(kRecordFormatVersion));
  ByteWriter(value).write(record);
  return value;
}

}  // namespace

Record decode_record(RecordId record_id, std::string_view value) {
  const int version = value.empty() ? 0 : static_cast<uint8_t>(value.front());
  if (version != kRecordFormatVersion) {
    throw_error(sqlstate::kDataCorrupted,
                "record {} has format version {}, but this build reads only version {}", record_id,
                version, kRecordFormatVersion);
  }
  return deserialize<Record>(value.substr(1), sqlstate::kDataCorrupted);
}

void RecordLog::insert_record(RecordId record_id, const Record& record) {
  changes_[record_id] = {.value = encode_record(record), .is_new = true};
}

RecordId RecordLog::insert_record(const Record& record) {
  const RecordId record_id = allocate_id();
  insert_record(record_id, record);
  return record_id;
}

void RecordLog::replace_record(RecordId record_id, const Record& record) {
  changes_[record_id].value = encode_record(record);
}

void RecordLog::erase_record(RecordId record_id) {
  const auto change = changes_.try_emplace(record_id).first;
  if (change->second.is_new) {
    changes_.erase(change);
  } else {
    change->second.value.reset();
  }
}

std::vector<RecordChange> RecordLog::take_changes() {
  std::vector<RecordChange> changes;
  changes.reserve(changes_.size());
  for (auto& [record_id, change] : changes_)
    changes.push_back({record_id, std::move(change.value)});
  changes_.clear();
  return changes;
}

}  // namespace mpp
