#include "storage/encoding/dictionary_cache.h"

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <random>
#include <vector>

namespace mpp {
namespace {

class DictionaryCache {
 public:
  void set_limit(size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    limit_bytes_ = byte_count;
    evict_entries(0);
  }

  // The newest dictionary is kept even if it exceeds the limit, because a scan is about to use it.
  void add_dictionary(std::shared_ptr<const Vector> dictionary) {
    const size_t byte_count = dictionary->get_byte_count();
    const std::scoped_lock lock(mutex_);
    evict_entries(byte_count);
    entries_.push_back({std::move(dictionary), byte_count});
    used_bytes_ += byte_count;
  }

  void remove_dictionary(const std::shared_ptr<const Vector>& dictionary) {
    const std::scoped_lock lock(mutex_);
    const auto entry = std::ranges::find(entries_, dictionary, &Entry::dictionary);
    if (entry != entries_.end()) remove_entry(*entry);
  }

 private:
  struct Entry {
    std::shared_ptr<const Vector> dictionary;
    size_t byte_count;
  };

  // Evicts at random, because evicting the oldest would leave no hit for repeated scans of a table
  // whose dictionaries exceed the limit.
  void evict_entries(size_t needed_bytes) {
    while (!entries_.empty() && used_bytes_ + needed_bytes > limit_bytes_) {
      remove_entry(entries_[random_() % entries_.size()]);
    }
  }

  void remove_entry(Entry& entry) {
    used_bytes_ -= entry.byte_count;
    std::swap(entry, entries_.back());
    entries_.pop_back();
  }

  std::mutex mutex_;
  std::vector<Entry> entries_;
  size_t used_bytes_ = 0;
  size_t limit_bytes_ = 64 << 20;
  std::minstd_rand random_;
};

DictionaryCache& get_cache() {
  static absl::NoDestructor<DictionaryCache> cache;
  return *cache;
}

}  // namespace

void set_dictionary_cache_limit(size_t byte_count) { get_cache().set_limit(byte_count); }

CachedDictionary::~CachedDictionary() {
  if (const auto dictionary = dictionary_.lock()) get_cache().remove_dictionary(dictionary);
}

std::shared_ptr<const Vector> CachedDictionary::find() const {
  const std::scoped_lock lock(mutex_);
  return dictionary_.lock();
}

std::shared_ptr<const Vector> CachedDictionary::get_or_create(
    absl::FunctionRef<Vector()> create) const {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const Vector> dictionary = dictionary_.lock();
  if (dictionary) return dictionary;
  dictionary_ = dictionary = std::make_shared<Vector>(create());
  get_cache().add_dictionary(dictionary);
  return dictionary;
}

}  // namespace mpp
