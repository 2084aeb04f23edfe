#include "execution/scan/segment_loader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <thread>

#include "storage/encoding/encoded_column.h"

namespace mpp {
namespace {

// A scan that takes no finished load for this long, such as that of an idle cursor, stops keeping
// those loads in the cache.
constexpr auto kMaxPinDuration = std::chrono::seconds(5);
// The weight of a scan grows by its initial value in each such period since its first load.
constexpr std::chrono::duration<double> kAgingPeriod(0.5);
// A scan joins the reads of others until it has this many times the loads that it asks for itself.
constexpr size_t kSharedLoadFactor = 3;
// It joins further ones while its finished loads have under this part of the cache, because it
// would have to read again what it misses.
constexpr size_t kSharedLoadCacheRatio = 6;
// A load cannot be evicted before its scans have read it. Read-ahead stops when such loads have a
// quarter of the cache, and all loads stop at half of it, or at the minimum.
constexpr size_t kReadAheadCacheRatio = 4;
constexpr size_t kPinnedCacheRatio = 2;
constexpr size_t kMinPinnedBytes = size_t{16} << 20;
constexpr auto kPinnedPollInterval = std::chrono::milliseconds(2);

// Returns false if the file cannot be read.
bool try_execute_load(SegmentLoad& load) try {
  for (const ColumnSchema& schema : load.columns) {
    const auto& column =
        load.loaded_columns.emplace_back(load.segment->open_column(schema, CacheAccess::kRepeated));
    for (const auto& [begin_group, end_group] : load.group_ranges) {
      column->load_groups(begin_group, end_group);
    }
  }
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace

// All members but `wake` are guarded by the loader's mutex.
struct SegmentLoader::Client {
  [[nodiscard]] size_t count_untaken_loads() const { return running_count + finished_loads.size(); }

  [[nodiscard]] bool may_join_load(Clock::time_point now) const {
    if (count_untaken_loads() < kSharedLoadFactor * read_ahead_count) return true;
    if (now - last_service_time >= kMaxPinDuration) return false;
    size_t byte_count = 0;
    for (const SegmentLoad& load : finished_loads) {
      for (const auto& column : load.loaded_columns) byte_count += column->get_charged_bytes();
    }
    return byte_count < get_segment_cache_capacity() / kSharedLoadCacheRatio;
  }

  // Returns how much a read for this scan counts. The weight is highest for the scans with the
  // fewest remaining segments, so that short scans finish first.
  [[nodiscard]] double compute_weight(Clock::time_point now, bool is_reading_ahead) const {
    if (count_untaken_loads() >= (is_reading_ahead ? read_ahead_count : 1)) return 0;
    return (1 + (now - start_time) / kAgingPeriod) /
           static_cast<double>(1 + waiting_count + unexamined_count);
  }

  const std::function<void()> wake;
  const Clock::time_point start_time = Clock::now();
  Clock::time_point last_service_time = start_time;
  size_t read_ahead_count = 0;
  size_t unexamined_count = 0;
  size_t waiting_count = 0;
  size_t running_count = 0;
  std::deque<SegmentLoad> finished_loads;
  // Those of the load that the scan took last.
  std::vector<std::weak_ptr<const EncodedColumn>> taken_columns;
  double weight = 0;
};

std::shared_ptr<SegmentLoader::Client> SegmentLoader::add_client(std::function<void()> wake) {
  const MutexLock lock(mutex_);
  return clients_.emplace_back(std::make_shared<Client>(std::move(wake)));
}

void SegmentLoader::remove_client(const std::shared_ptr<Client>& client) {
  const MutexLock lock(mutex_);
  std::erase(clients_, client);
  if (client->waiting_count == 0) return;
  absl::erase_if(requests_, [&](auto& entry) {
    std::erase_if(entry.second, [&](const Request& request) { return request.client == client; });
    return entry.second.empty();
  });
}

void SegmentLoader::submit_load(const std::shared_ptr<Client>& client, SegmentLoad load,
                                size_t unexamined_count, size_t reader_count) {
  const MutexLock lock(mutex_);
  const Segment* segment = load.segment.get();
  requests_[segment].push_back({client, std::move(load)});
  ++client->waiting_count;
  client->unexamined_count = unexamined_count;
  client->read_ahead_count = 2 + reader_count / 2;
  start_worker();
}

std::optional<SegmentLoad> SegmentLoader::take_finished_load(Client& client) {
  const MutexLock lock(mutex_);
  if (client.finished_loads.empty()) return std::nullopt;
  SegmentLoad load = std::move(client.finished_loads.front());
  client.finished_loads.pop_front();
  client.taken_columns.assign(load.loaded_columns.begin(), load.loaded_columns.end());
  if (client.waiting_count > 0) start_worker();
  return load;
}

bool SegmentLoader::is_segment_requested(const Segment& segment) const {
  const MutexLock lock(mutex_);
  return requests_.contains(&segment);
}

bool SegmentLoader::has_requests() const {
  const MutexLock lock(mutex_);
  return !requests_.empty();
}

bool SegmentLoader::is_reading() const {
  const MutexLock lock(mutex_);
  return worker_count_ > 0;
}

uint32_t SegmentLoader::count_waiting_scans() const {
  const MutexLock lock(mutex_);
  return std::ranges::count_if(clients_, [](const auto& client) {
    return client->waiting_count > 0 && client->finished_loads.empty();
  });
}

void SegmentLoader::stop() { threads_.stop(); }

void SegmentLoader::start_worker() {
  if (worker_count_ == thread_count_) return;
  threads_.submit([this] { run_loads(); });
  ++worker_count_;
}

void SegmentLoader::run_loads() {
  while (true) {
    MutexLock lock(mutex_);
    unpin_stalled_loads(Clock::now());
    const size_t pinned_bytes = count_pinned_bytes();
    const size_t capacity = get_segment_cache_capacity();
    if (pinned_bytes > std::max(capacity / kPinnedCacheRatio, kMinPinnedBytes)) {
      lock.unlock();
      std::this_thread::sleep_for(kPinnedPollInterval);
      continue;
    }
    std::vector<Request> requests =
        take_best_requests(pinned_bytes <= capacity / kReadAheadCacheRatio);
    if (requests.empty()) {
      --worker_count_;
      return;
    }
    lock.unlock();
    // The first request for a column loads it, and keeps it in the cache for the others.
    for (Request& request : requests) try_execute_load(request.load);
    for (auto& [client, load] : requests) {
      lock.lock();
      --client->running_count;
      client->last_service_time = Clock::now();
      client->finished_loads.push_back(std::move(load));
      lock.unlock();
      client->wake();
    }
  }
}

size_t SegmentLoader::count_pinned_bytes() const {
  absl::flat_hash_set<const EncodedColumn*> columns;
  size_t byte_count = 0;
  const auto add_column = [&](const std::shared_ptr<const EncodedColumn>& column) {
    if (column && columns.insert(column.get()).second) byte_count += column->get_charged_bytes();
  };
  for (const auto& client : clients_) {
    for (const SegmentLoad& load : client->finished_loads)
      std::ranges::for_each(load.loaded_columns, add_column);
    for (const auto& column : client->taken_columns) add_column(column.lock());
  }
  return byte_count;
}

std::vector<SegmentLoader::Request> SegmentLoader::take_best_requests(bool is_reading_ahead) {
  const Clock::time_point now = Clock::now();
  for (const auto& client : clients_)
    client->weight = client->compute_weight(now, is_reading_ahead);
  auto best_entry = requests_.end();
  // Among equal weights, the first segment in a scan's order wins.
  std::pair<double, size_t> best_score{0, SIZE_MAX};
  for (auto entry = requests_.begin(); entry != requests_.end(); ++entry) {
    std::pair score{0.0, SIZE_MAX - entry->second.front().load.morsel.segment_index};
    for (const Request& request : entry->second) score.first += request.client->weight;
    if (score <= best_score) continue;
    best_entry = entry;
    best_score = score;
  }
  std::vector<Request> taken;
  if (best_entry == requests_.end()) return taken;
  for (Request& request : std::exchange(best_entry->second, {})) {
    Client& client = *request.client;
    if (!client.may_join_load(now)) {
      best_entry->second.push_back(std::move(request));
      continue;
    }
    --client.waiting_count;
    ++client.running_count;
    client.last_service_time = now;
    taken.push_back(std::move(request));
  }
  if (best_entry->second.empty()) requests_.erase(best_entry);
  return taken;
}

void SegmentLoader::unpin_stalled_loads(Clock::time_point now) {
  for (const auto& client : clients_) {
    if (now - client->last_service_time < kMaxPinDuration) continue;
    for (SegmentLoad& load : client->finished_loads) load.loaded_columns.clear();
    client->taken_columns.clear();
  }
}

}  // namespace mpp
