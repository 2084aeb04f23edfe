#include "planner/broadcast_history.h"

#include <algorithm>

namespace mpp {
namespace {

constexpr double kMinRequiredSaving = 0.5;
constexpr double kMaxRequiredSaving = 64;
// A broadcast that saves this much also pays for the next one, which may save nothing.
constexpr double kProfitableSaving = 2;
// A join must recur 4 times, however cheap its broadcast is.
constexpr double kMaxSavingPerQuery = kMinRequiredSaving / 4;

// Returns null if another id has replaced `cache_id` in its entry.
auto* find_entry(auto& entries, uint64_t cache_id) {
  auto& entry = entries[cache_id % entries.size()];
  return entry.cache_id == cache_id ? &entry : nullptr;
}

}  // namespace

bool BroadcastHistory::is_cached(uint64_t cache_id) const {
  const Entry* entry = find_entry(entries_, cache_id);
  return entry != nullptr && entry->is_cached;
}

bool BroadcastHistory::add_forgone_saving(uint64_t cache_id, double saving) {
  Entry& entry = entries_[cache_id % kEntryCount];
  if (entry.cache_id.exchange(cache_id) != cache_id) {
    entry.is_cached = false;
    entry.total_saving = 0;
    entry.required_saving = kMinRequiredSaving;
  }
  entry.saving_per_query = saving = std::min(saving, kMaxSavingPerQuery);
  if ((entry.total_saving += saving) < entry.required_saving) return false;
  entry.total_saving = 0;
  // The requirement doubles until record_success() finds the broadcast profitable. That also keeps
  // other queries from sending the table while this one is queued, or after it has failed.
  entry.required_saving = std::min(2 * entry.required_saving, kMaxRequiredSaving);
  return true;
}

void BroadcastHistory::record_success(uint64_t cache_id, BroadcastCaching caching) {
  Entry* entry = find_entry(entries_, cache_id);
  if (entry == nullptr) return;
  if (caching == BroadcastCaching::kFill) {
    if (!entry->is_cached.exchange(true)) entry->total_saving = 0;
  } else if (entry->is_cached &&
             (entry->total_saving += entry->saving_per_query) >= kProfitableSaving) {
    entry->required_saving = kMinRequiredSaving;
  }
}

void BroadcastHistory::record_miss(uint64_t cache_id) {
  Entry* entry = find_entry(entries_, cache_id);
  if (entry != nullptr && entry->is_cached.exchange(false)) entry->total_saving = 0;
}

}  // namespace mpp
