#include "coordinator/write/event_rows.h"

#include <algorithm>

namespace mpp {

RowId EventRows::choose_min_row_id(StorageId storage_id) {
  const auto rewrite = rewrites_.find(storage_id);
  RowId min_row_id = rewrite != rewrites_.end() ? rewrite->second.min_row_id : kInvalidRowId;
  for (const uint64_t locator : locators_[storage_id])
    min_row_id = std::max(min_row_id, get_locator_row_id(static_cast<int64_t>(locator)) + 1);
  return min_row_id;
}

void EventRows::add_rewrite(StorageId target_storage_id, EventRewrite rewrite) {
  for (const auto& [old_locator, locator] : rewrite.copied_locators)
    add_version(target_storage_id, locator);
  rewrites_[target_storage_id] = std::move(rewrite);
}

bool EventRows::is_replaced(StorageId storage_id, int64_t locator) const {
  const auto entry = rewrites_.find(storage_id);
  return entry != rewrites_.end() && get_locator_row_id(locator) < entry->second.min_row_id;
}

EventRow EventRows::find_version(StorageId storage_id, int64_t locator) const {
  if (!is_replaced(storage_id, locator)) return {locator};
  const EventRewrite& rewrite = rewrites_.at(storage_id);
  EventRow row = find_version(rewrite.source->schema.storage_id, locator);
  if (row.replaced_table) return row;
  const auto copy = rewrite.copied_locators.find(row.locator);
  if (copy == rewrite.copied_locators.end()) return {row.locator, rewrite.source};
  return {copy->second};
}

}  // namespace mpp
