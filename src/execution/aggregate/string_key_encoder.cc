#include "execution/aggregate/string_key_encoder.h"

#include <algorithm>
#include <ranges>

#include "common/hash.h"

namespace mpp {
namespace {

// A dictionary of up to this many rows is interned whole, even if the batch is smaller.
constexpr uint32_t kSmallDictionarySize = 256;
// Initializing this many entries of a code map costs about as much as interning one string.
constexpr uint64_t kMapEntriesPerRow = 64;

}  // namespace

void StringKeyEncoder::intern_rows(const Vector& strings, uint32_t* ids) {
  interner_.intern_strings(flatten_vector(normalize_keys(strings)), ids);
}

const uint32_t* StringKeyEncoder::translate_codes(const Vector& column) {
  const uint32_t dictionary_size = column.dictionary->row_count;
  if (column.dictionary != dictionary_) {
    dictionary_ = column.dictionary;
    dictionary_use_count_ = 0;
    id_of_code_.clear();
    are_codes_ids_ = false;
    if (dictionary_size <= std::max(column.row_count, kSmallDictionarySize)) {
      id_of_code_.resize(dictionary_size);
      intern_rows(*dictionary_, id_of_code_.data());
      are_codes_ids_ = std::ranges::equal(id_of_code_, std::views::iota(0U, dictionary_size));
    }
  }
  const uint32_t* codes = column.codes.get();
  if (are_codes_ids_) return codes;
  dictionary_use_count_ += column.row_count;
  if (id_of_code_.empty()) {
    if (dictionary_size > dictionary_use_count_ * kMapEntriesPerRow) return nullptr;
    id_of_code_.assign(dictionary_size, kNoId);
  }

  ids_ = allocate_array<uint32_t>(column.row_count);
  uint32_t* ids = ids_.get();
  if (look_up_rows(id_of_code_.data(), codes, column.row_count, ids) == kNoId) {
    const auto is_untranslated = [=](size_t row) { return ids[row] == kNoId; };
    std::vector<uint32_t> new_codes;
    collect_set_rows(make_mask(column.row_count, is_untranslated).get(), column.row_count,
                     new_codes);
    for (uint32_t& row : new_codes) row = codes[row];
    intern_rows(select_rows(*dictionary_, new_codes), ids);
    for (size_t index = 0; index < new_codes.size(); ++index) {
      id_of_code_[new_codes[index]] = ids[index];
    }
    look_up_rows(id_of_code_.data(), codes, column.row_count, ids);
  }
  return ids;
}

KeyPart StringKeyEncoder::encode_strings(const Vector& column) {
  if (column.layout == Layout::kConstant) {
    uint32_t id = 0;
    intern_rows(slice_rows(column, 0, 1), &id);
    return {RepeatedValue<int64_t>{id}, {id, id}};
  }
  const uint32_t* ids = column.layout == Layout::kDictionary ? translate_codes(column) : nullptr;
  if (ids == nullptr) {
    ids_ = allocate_array<uint32_t>(column.row_count);
    intern_rows(flatten_vector(column), ids_.get());
    ids = ids_.get();
  }
  return {ids, {0, interner_.get_id_count() - 1}};
}

Vector StringKeyEncoder::encode_as_vector(const Vector& column) {
  const KeyPart part = encode_strings(column);
  Vector ids = std::visit(
      [&](auto values) {
        return generate_vector<int64_t>(TypeId::kInt64, column.row_count,
                                        [=](size_t row) { return values[row]; });
      },
      part.values);
  ids.range = part.range;
  return ids;
}

Vector StringKeyEncoder::decode_ids(const Vector& ids, uint64_t group_count) {
  if (!strings_) strings_ = std::make_shared<const Vector>(interner_.get_strings(type_id_));
  auto codes = allocate_array<uint32_t>(ids.row_count);
  std::copy_n(ids.get_values<int64_t>(), ids.row_count, codes.get());
  // A consumer gains from a dictionary only if its rows repeat.
  return 2 * uint64_t{strings_->row_count} <= group_count
             ? make_dictionary_vector(strings_, std::move(codes), ids.row_count)
             : select_rows(*strings_, {codes.get(), ids.row_count});
}

}  // namespace mpp
