#include "execution/containers/batch_buffer.h"
#include "execution/containers/key_space.h"

#include <algorithm>
#include <utility>

#include "common/hash.h"
#include "common/string_views.h"
#include "storage/schema.h"

namespace mpp {
namespace {

// With more distinct strings, lookups miss the cache; they go on only while most find a duplicate.
constexpr size_t kMinEntriesForSampling = 8192;
constexpr size_t kMaxRetainedEntriesPerRow = 8;

Vector concatenate_column(std::span<const Batch> batches, size_t column_index, uint32_t row_count) {
  const Vector& first = batches.front().columns[column_index];
  const auto repeats_values = [&](const Batch& batch) {
    return batch.columns[column_index].layout != Layout::kFlat;
  };
  if (get_physical_type(first.type_id) == PhysicalType::kString &&
      std::ranges::any_of(batches, repeats_values)) {
    StringDictionaryBuilder builder(first.type_id, row_count);
    for (const Batch& batch : batches) builder.append_vector(batch.columns[column_index]);
    return builder.finish();
  }
  VectorBuilder builder(first.type_id);
  builder.reserve_rows(row_count);
  for (const Batch& batch : batches) builder.append_vector(batch.columns[column_index]);
  return builder.finish();
}

// Keeps a dictionary that all batches share, so that no string is hashed or copied.
std::optional<Vector> try_concatenate_codes(std::span<const Batch> batches, size_t column_index,
                                            uint32_t row_count) {
  const std::shared_ptr<const Vector>& dictionary = batches[0].columns[column_index].dictionary;
  const auto has_dictionary = [&](const Batch& batch) {
    const Vector& column = batch.columns[column_index];
    return column.layout == Layout::kDictionary && column.dictionary == dictionary;
  };
  if (!std::ranges::all_of(batches, has_dictionary) ||
      dictionary->physical_type != PhysicalType::kString) {
    return std::nullopt;
  }
  std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(row_count);
  uint32_t* end = codes.get();
  for (const Batch& batch : batches) {
    end = std::copy_n(batch.columns[column_index].codes.get(), batch.row_count, end);
  }
  return make_dictionary_vector(dictionary, std::move(codes), row_count);
}

// Keeps the owners of flat strings, so that no string is copied.
std::optional<Vector> try_concatenate_views(std::span<const Batch> batches, size_t column_index) {
  const auto has_views = [&](const Batch& batch) {
    const Vector& column = batch.columns[column_index];
    return column.layout == Layout::kFlat &&
           get_physical_type(column.type_id) == PhysicalType::kString;
  };
  if (!std::ranges::all_of(batches, has_views)) return std::nullopt;
  std::vector<Vector> parts;
  for (const Batch& batch : batches) parts.push_back(batch.columns[column_index]);
  return concatenate_string_views(parts);
}

}  // namespace

StringDictionaryBuilder::StringDictionaryBuilder(TypeId type_id, uint32_t row_count)
    : type_id_(type_id), codes_(allocate_array<uint32_t>(row_count)) {}

void StringDictionaryBuilder::encode_strings(const Vector& flat, uint32_t* codes) {
  if (is_deduplicating_) return interner_->intern_values(flat, codes);
  std::iota(codes, codes + flat.row_count, interner_->get_id_count());
  interner_->append_values(flat);
}

void StringDictionaryBuilder::append_vector(const Vector& source) {
  uint32_t* codes = codes_.get() + row_count_;
  if (source.layout == Layout::kFlat) {
    encode_strings(source, codes);
  } else if (source.layout == Layout::kConstant) {
    uint32_t code = 0;
    if (source.row_count > 0) encode_strings(flatten_vector(slice_rows(source, 0, 1)), &code);
    std::fill_n(codes, source.row_count, code);
  } else {
    const auto mapped_codes = codes_by_source_code_.map_rows(
        source, [this](const Vector& flat, uint32_t* output) { encode_strings(flat, output); });
    std::copy_n(mapped_codes.get(), source.row_count, codes);
  }
  row_count_ += source.row_count;
  const size_t entry_count = interner_->get_id_count();
  if (entry_count > kMinEntriesForSampling && entry_count > size_t{row_count_} * 7 / 8) {
    is_deduplicating_ = false;
  }
}

Vector StringDictionaryBuilder::finish() {
  return make_dictionary_vector(std::make_shared<Vector>(interner_->get_values(type_id_)),
                                std::move(codes_), row_count_);
}

Batch BatchDetacher::detach_batch(Batch batch) {
  columns_.resize(batch.columns.size());
  row_count_ += batch.row_count;
  for (size_t index = 0; index < batch.columns.size(); ++index) {
    Vector& column = batch.columns[index];
    // The key space keeps that dictionary anyway, and a join can use its codes.
    if (find_key_chunk(column) != nullptr) continue;
    if (batch.row_count >= kBatchRowCount / 8 && try_retain_dictionary(column, columns_[index]))
      continue;
    std::optional<Vector> copy;
    if (column.dictionary && column.dictionary == columns_[index].latest_dictionary.lock())
      copy = try_concatenate_codes(std::span(&batch, 1), index, batch.row_count);
    column =
        copy ? std::move(*copy) : concatenate_column(std::span(&batch, 1), index, batch.row_count);
  }
  return batch;
}

bool BatchDetacher::try_retain_dictionary(const Vector& column, ColumnState& state) const {
  if (column.layout != Layout::kDictionary ||
      column.dictionary->row_count <= kMaxRetainedEntriesPerRow * column.row_count ||
      column.dictionary == state.latest_dictionary.lock()) {
    state.latest_dictionary = column.dictionary;
    return true;
  }
  if (state.retained_entry_count > kMaxRetainedEntriesPerRow * row_count_) return false;
  state.latest_dictionary = column.dictionary;
  state.retained_entry_count += column.dictionary->row_count;
  return true;
}

void BatchBuffer::append_batch(Batch batch) {
  row_count_ += batch.row_count;
  // Constant columns and batches without columns must also fill the buffer.
  byte_count_ += std::max(batch.get_byte_count(), batch.row_count * (batch.columns.size() + 1)) +
                 batch.columns.size() * sizeof(Vector);
  batches_.push_back(std::move(batch));
  if (batches_.size() > 1) batches_.back() = detacher_.detach_batch(std::move(batches_.back()));
}

void BatchBuffer::append_buffer(BatchBuffer other) {
  row_count_ += other.row_count_;
  byte_count_ += other.byte_count_;
  std::ranges::move(other.batches_, std::back_inserter(batches_));
}

Batch BatchBuffer::take_rows() {
  Batch result{.row_count = static_cast<uint32_t>(row_count_)};
  if (batches_.size() == 1) {
    result = std::move(batches_.front());
  } else {
    for (size_t index = 0; index < batches_.front().columns.size(); ++index) {
      std::optional<Vector> column = try_concatenate_codes(batches_, index, result.row_count);
      if (!column) column = try_concatenate_views(batches_, index);
      result.columns.push_back(column ? std::move(*column)
                                      : concatenate_column(batches_, index, result.row_count));
    }
  }
  batches_.clear();
  detacher_ = {};
  row_count_ = byte_count_ = 0;
  return result;
}

std::vector<uint64_t> hash_batch(const Batch& batch, std::span<const size_t> key_indexes) {
  std::vector<Vector> keys;
  for (const size_t index : key_indexes) keys.push_back(batch.columns[index]);
  std::vector<uint64_t> hashes(batch.row_count);
  hash_keys(keys, hashes);
  return hashes;
}

}  // namespace mpp
