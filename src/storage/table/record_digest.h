#pragma once

// A checksum over a set of records. PostgreSQL takes a page of zeros for an empty one, so only this
// shows that records are missing.

#include <xxhash.h>

#include "common/serialization.h"
#include "storage/table/records.h"

namespace mpp {

// Holds the digest of all other records. The NodeStore never sees it.
inline constexpr RecordId kDigestRecordId = 3;

inline uint64_t hash_record(RecordId record_id, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), record_id);
}

struct RecordDigest {
  void add_hash(uint64_t hash) {
    ++record_count;
    hash_sum += hash;
  }
  void remove_hash(uint64_t hash) {
    --record_count;
    hash_sum -= hash;
  }
  [[nodiscard]] std::string encode_value() const {
    // Stored digests are compared as bytes, so this does not follow kRecordFormatVersion.
    constexpr uint8_t kFormatVersion = 2;
    constexpr uint8_t kKind = 255;
    return serialize(std::tuple(kFormatVersion, kKind, record_count, hash_sum, generation));
  }

  uint64_t record_count = 0;
  uint64_t hash_sum = 0;
  // Increases with each change of the set, and so tells which of two copies is the newer one.
  uint64_t generation = 0;
};

// Compares the records of a table with the digest that is among them.
class DigestCheck {
 public:
  void add_record(RecordId record_id, std::string_view value) {
    if (record_id == kDigestRecordId) {
      stored_value_ = value;
      if (constexpr size_t kSize = sizeof digest_.generation; value.size() >= kSize)
        digest_.generation = deserialize<uint64_t>(value.substr(value.size() - kSize));
    } else {
      digest_.add_hash(hash_record(record_id, value));
    }
  }
  [[nodiscard]] bool is_intact() const { return stored_value_ == digest_.encode_value(); }
  [[nodiscard]] const RecordDigest& get_digest() const { return digest_; }

 private:
  RecordDigest digest_;
  // An empty table needs no digest record.
  std::string stored_value_ = RecordDigest().encode_value();
};

}  // namespace mpp
