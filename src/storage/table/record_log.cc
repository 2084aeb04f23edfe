#include "storage/table/record_log.h"

namespace mpp {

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
