#include "storage/key_hash_table.h"

#include <algorithm>
#include <bit>
#include <fstream>
#include <numeric>
#include <sstream>

#include "common/log.h"
#include "common/serialization.h"
#include "storage/encoding/column_format.h"

namespace mpp {
namespace {

constexpr int kPageBucketBitCount = 9;
constexpr uint32_t kPageBucketCount = 1 << kPageBucketBitCount;
// The mean number of entries per bucket is between half of this value and this value.
constexpr uint64_t kMaxMeanBucketSize = 16;
// The 32 bits of a stored entry have room for a member number of this many bits less than the
// bucket number has.
constexpr int kBucketBitExcess = 8;

// The last bytes of a file.
struct Trailer {
  static constexpr size_t kFixedFieldCount = 3;
  uint64_t footer_byte_count = 0;
  uint32_t footer_checksum = 0;
  uint32_t format_version = 2;
};

template <typename Footer>
using FooterFormat = PositionalFormat<FirstFields<Footer, 3>, FirstFields<ByteRange, 2>>;

}  // namespace

// The start index of each bucket and the entry count, followed by the stored entries.
struct KeyHashTable::Page : CachedObject {
  [[nodiscard]] std::span<const uint32_t> get_entries(uint64_t bucket) const {
    const auto* starts = reinterpret_cast<const uint32_t*>(bytes.data.get());
    const uint32_t* entries = starts + kPageBucketCount + 1;
    return {entries + starts[bucket % kPageBucketCount],
            entries + starts[bucket % kPageBucketCount + 1]};
  }

  SharedBytes bytes;
};

KeyHashTable::OwnedFile::~OwnedFile() {
  std::error_code ignored_error;
  if (!path.empty()) std::filesystem::remove(path, ignored_error);
}

KeyHashTable::KeyHashTable(const Content& content, std::filesystem::path path)
    : file_{std::move(path)}, footer_{.description = content.description} {
  footer_.bucket_bit_count = std::max<int>(
      {kPageBucketBitCount,
       static_cast<int>(std::bit_width(content.member_count)) + kBucketBitExcess,
       static_cast<int>(std::bit_width(content.estimated_entry_count / kMaxMeanBucketSize))});
  std::ostringstream memory;
  std::ofstream file;
  if (!file_.path.empty()) file.open(file_.path, std::ios::binary);
  std::ostream& output = file_.path.empty() ? static_cast<std::ostream&>(memory) : file;

  const int page_bit_count = footer_.bucket_bit_count - kPageBucketBitCount;
  const uint64_t page_span = UINT64_MAX >> page_bit_count;
  pages_ = std::vector<CacheSlot<Page>>(size_t{1} << page_bit_count);
  uint64_t byte_count = 0;
  std::vector<HashEntry> entries;
  for (size_t page_index = 0; page_index < pages_.size() && output; ++page_index) {
    const HashEntry first_entry = page_index * (page_span + 1);
    entries.assign(std::ranges::lower_bound(content.entries, first_entry),
                   std::ranges::upper_bound(content.entries, first_entry + page_span));
    for (const auto& [table, new_numbers] : content.sources) {
      table->append_entries(first_entry, first_entry + page_span, new_numbers, entries);
    }
    const std::vector<uint32_t> words = encode_page(entries);
    const std::string_view bytes(reinterpret_cast<const char*>(words.data()),
                                 std::span(words).size_bytes());
    footer_.pages.emplace_back(ByteRange{byte_count, bytes.size()}, compute_checksum(bytes));
    output << bytes;
    byte_count += bytes.size();
  }

  resident_memory_.charge_bytes(std::span(pages_).size_bytes());
  if (file_.path.empty()) {
    source_ = std::make_unique<SegmentSource>(memory.view());
    resident_memory_.charge_bytes(byte_count);
  } else {
    // The file is not synced. The checksums reveal what a crash has lost.
    const std::string footer = serialize(footer_, FooterFormat<Footer>());
    file << footer << serialize(Trailer{footer.size(), compute_checksum(footer)});
    file.close();
    source_ = std::make_unique<SegmentSource>(file_.path, SegmentSource::FileOptions());
  }
  if (!output) throw_error(sqlstate::kIoError, "could not write \"{}\"", file_.path.string());
}

KeyHashTable::KeyHashTable(std::filesystem::path path)
    : file_{std::move(path)},
      source_(std::make_unique<SegmentSource>(file_.path, SegmentSource::FileOptions())) {
  const uint64_t byte_count = source_->measure_size();
  if (byte_count < sizeof(Trailer)) throw_corruption(source_->get_name(), "it is truncated");
  const uint64_t footer_end = byte_count - sizeof(Trailer);
  const auto trailer =
      deserialize<Trailer>(source_->read_range({footer_end, sizeof(Trailer)}).get_view());
  if (trailer.format_version != Trailer().format_version ||
      trailer.footer_byte_count > footer_end) {
    throw_corruption(source_->get_name(), "its trailer is invalid");
  }
  const SharedBytes footer =
      source_->read_range({footer_end - trailer.footer_byte_count, trailer.footer_byte_count});
  if (compute_checksum(footer.get_view()) != trailer.footer_checksum) {
    throw_corruption(source_->get_name(), "checksum mismatch in the footer");
  }
  footer_ =
      deserialize<Footer>(footer.get_view(), sqlstate::kDataCorrupted, FooterFormat<Footer>());
  pages_ = std::vector<CacheSlot<Page>>(footer_.pages.size());
  resident_memory_.charge_bytes(std::span(pages_).size_bytes());
}

uint64_t KeyHashTable::get_bucket(HashEntry entry) const {
  return entry >> (64 - footer_.bucket_bit_count);
}

uint32_t KeyHashTable::get_member_mask() const {
  return (uint32_t{1} << (footer_.bucket_bit_count - kBucketBitExcess)) - 1;
}

uint32_t KeyHashTable::get_stored_hash(HashEntry entry) const {
  return (entry << footer_.bucket_bit_count >> 32) & ~get_member_mask();
}

std::vector<uint32_t> KeyHashTable::encode_page(std::span<const HashEntry> entries) const {
  std::vector<uint32_t> words(kPageBucketCount + 1 + entries.size());
  const std::span<uint32_t> starts = std::span(words).first(kPageBucketCount + 1);
  for (const HashEntry entry : entries) ++starts[get_bucket(entry) % kPageBucketCount];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (const HashEntry entry : entries) {
    words[starts.size() + --starts[get_bucket(entry) % kPageBucketCount]] =
        get_stored_hash(entry) | get_entry_number(entry);
  }
  return words;
}

std::shared_ptr<const KeyHashTable::Page> KeyHashTable::get_page(size_t page_index) const try {
  return pages_[page_index].get_or_create([&] {
    const auto& [range, checksum] = footer_.pages[page_index];
    auto page = std::make_shared<Page>();
    page->bytes = source_->read_range(range);
    if (compute_checksum(page->bytes.get_view()) != checksum) {
      throw_corruption(source_->get_name(),
                       fmt::format("checksum mismatch in page {}", page_index));
    }
    page->charge_bytes(sizeof(Page) + (source_->is_in_memory() ? 0 : range.byte_count));
    return page;
  });
} catch (const Error& error) {
  if (!is_damaged_.exchange(true)) {
    write_log(fmt::format("a key directory will be rebuilt: {}", error.what()));
  }
  throw;
}

void KeyHashTable::append_entries(HashEntry first_entry, HashEntry last_entry,
                                  std::span<const uint32_t> new_numbers,
                                  std::vector<HashEntry>& entries) const {
  const int bucket_bit_count = footer_.bucket_bit_count;
  const uint32_t member_mask = get_member_mask();
  std::shared_ptr<const Page> page;
  for (uint64_t bucket = get_bucket(first_entry); bucket <= get_bucket(last_entry); ++bucket) {
    if (!page || bucket % kPageBucketCount == 0) page = get_page(bucket / kPageBucketCount);
    for (const uint32_t stored : page->get_entries(bucket)) {
      const uint32_t number = new_numbers[stored & member_mask];
      const HashEntry entry = bucket << (64 - bucket_bit_count) | uint64_t{stored & ~member_mask}
                                                                      << (32 - bucket_bit_count);
      if (number != kDroppedMember && entry >= first_entry && entry <= last_entry) {
        entries.push_back(entry | number);
      }
    }
  }
}

void KeyHashTable::find_members(std::span<const HashEntry> keys,
                                std::vector<uint64_t>& matches) const {
  // The buckets of this many keys are fetched from memory together.
  constexpr size_t kMaxGroupSize = 32;
  const uint32_t member_mask = get_member_mask();
  std::span<const uint32_t> buckets[kMaxGroupSize];
  while (!keys.empty()) {
    const size_t page_index = get_bucket(keys.front()) / kPageBucketCount;
    const std::shared_ptr<const Page> page = get_page(page_index);
    size_t count = 0;
    for (; count < std::min(keys.size(), kMaxGroupSize); ++count) {
      if (get_bucket(keys[count]) / kPageBucketCount != page_index) break;
      buckets[count] = page->get_entries(get_bucket(keys[count]));
      __builtin_prefetch(buckets[count].data());
      __builtin_prefetch(buckets[count].data() + buckets[count].size());
    }
    for (size_t index = 0; index < count; ++index) {
      const uint32_t stored_hash = get_stored_hash(keys[index]);
      for (const uint32_t stored : buckets[index]) {
        if (const uint64_t number = stored ^ stored_hash; number <= member_mask) [[unlikely]] {
          matches.push_back(number << 32 | get_entry_number(keys[index]));
        }
      }
    }
    keys = keys.subspan(count);
  }
}

}  // namespace mpp
