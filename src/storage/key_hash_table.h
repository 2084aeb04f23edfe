#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/io/segment_cache.h"
#include "storage/io/segment_source.h"

namespace mpp {

// 40 bits of a key's hash, followed by a 24-bit number. In a KeyHashTable, the number identifies a
// member, which is one of the segments that the table covers. In a lookup, it is the index of the
// key in the request.
using HashEntry = uint64_t;
inline constexpr int kEntryNumberBitCount = 24;

// Omits the top 16 bits of the hash. They select the shard, so they differ little within one table.
constexpr HashEntry make_hash_entry(uint64_t hash, uint32_t number) {
  return hash >> 8 << kEntryNumberBitCount | number;
}
constexpr uint32_t get_entry_number(HashEntry entry) {
  return entry & ((1 << kEntryNumberBitCount) - 1);
}

// An immutable set of HashEntry values, at about 4.3 bytes each, in pages of equal hash ranges. The
// pages of a table with a file are read through the segment cache. Thread-safe.
class KeyHashTable {
 public:
  static constexpr uint32_t kDroppedMember = UINT32_MAX;

  struct Source {
    std::shared_ptr<const KeyHashTable> table;
    // By old member number, the new one or kDroppedMember.
    std::vector<uint32_t> new_numbers;
  };
  struct Content {
    // Ascending.
    std::vector<HashEntry> entries;
    std::vector<Source> sources;
    // These two describe the whole new table.
    uint32_t member_count = 0;
    uint64_t estimated_entry_count = 0;
    // Stored for the caller.
    std::string description;
  };

  // Holds one page in memory at a time, unless `path` is empty, which keeps the table in memory.
  KeyHashTable(const Content& content, std::filesystem::path path);
  // Opens the file of an earlier process. Throws Error if it is incomplete or damaged.
  explicit KeyHashTable(std::filesystem::path path);

  [[nodiscard]] const std::string& get_description() const { return footer_.description; }
  // For each of the ascending `keys` and each member with its hash, appends the member's number,
  // shifted left by 32 bits, plus the key's number. Throws Error if the file is damaged.
  void find_members(std::span<const HashEntry> keys, std::vector<uint64_t>& matches) const;
  // Returns whether a read of the file has failed.
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

 private:
  struct Page;
  struct Footer {
    uint8_t bucket_bit_count = 0;
    // The location and the checksum of each page.
    std::vector<std::pair<ByteRange, uint32_t>> pages;
    std::string description;
  };
  // Removes the file with the table, and when a constructor throws.
  struct OwnedFile {
    ~OwnedFile();

    std::filesystem::path path;
  };

  [[nodiscard]] uint64_t get_bucket(HashEntry entry) const;
  // A stored entry has the hash bits that its bucket does not imply, then the member's number.
  [[nodiscard]] uint32_t get_member_mask() const;
  [[nodiscard]] uint32_t get_stored_hash(HashEntry entry) const;
  [[nodiscard]] std::vector<uint32_t> encode_page(std::span<const HashEntry> entries) const;
  [[nodiscard]] std::shared_ptr<const Page> get_page(size_t page_index) const;
  // Appends the renumbered entries in [first_entry, last_entry].
  void append_entries(HashEntry first_entry, HashEntry last_entry,
                      std::span<const uint32_t> new_numbers, std::vector<HashEntry>& entries) const;

  OwnedFile file_;
  Footer footer_;
  std::unique_ptr<const SegmentSource> source_;
  std::vector<CacheSlot<Page>> pages_;
  CachedObject resident_memory_;
  mutable std::atomic<bool> is_damaged_ = false;
};

}  // namespace mpp
