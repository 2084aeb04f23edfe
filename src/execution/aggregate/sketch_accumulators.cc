#include "execution/aggregate/sketch_accumulators.h"

#include "common/distinct_sketch.h"
#include "common/percentile_sketch.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

std::string_view view_bytes(const auto& state) {
  return {reinterpret_cast<const char*>(&state), sizeof state};
}

// Concatenates the states of a small group, which is faster than a hash table for each of many
// groups.
template <typename Sketch>
class BufferedSketch {
 public:
  void add_value(Sketch::Input value) {
    if (sketch_) return sketch_->add_value(value);
    merge_state(view_bytes(Sketch::make_single_state(value)));
  }

  void merge_state(std::string_view state) {
    if (!sketch_ && buffer_.size() + state.size() <= kMaxBufferBytes) {
      buffer_.append(state);
      return;
    }
    if (!sketch_) {
      sketch_ = std::make_unique<Sketch>();
      std::string buffered_states;
      buffered_states.swap(buffer_);
      if (!buffered_states.empty()) sketch_->merge_state(buffered_states);
    }
    sketch_->merge_state(state);
  }

  // Returns an empty string if there are no values.
  [[nodiscard]] std::string encode_state() const {
    return sketch_ ? sketch_->encode_state() : buffer_;
  }

  [[nodiscard]] size_t get_heap_bytes() const {
    return sketch_ ? sizeof(Sketch) + sketch_->get_heap_bytes() : buffer_.size() * 3 / 2;
  }

 private:
  static constexpr size_t kMaxBufferBytes = 4096;

  std::string buffer_;
  std::unique_ptr<Sketch> sketch_;
};

template <typename Sketch>
class SketchAccumulator final : public Accumulator {
 public:
  explicit SketchAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    sketches_.resize(rows.group_count);
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    const auto update_sketches = [&](auto update) {
      size_t byte_count = heap_byte_count_;
      for_each_included_row(rows, call_.get_skipped_rows(batch), [&](uint32_t row, uint32_t group) {
        auto& sketch = sketches_[group];
        byte_count -= sketch.get_heap_bytes();
        update(sketch, row);
        byte_count += sketch.get_heap_bytes();
      });
      heap_byte_count_ = byte_count;
    };
    if (input.physical_type == PhysicalType::kString) {
      update_sketches([states = input.get_values<std::string_view>()](auto& sketch, uint32_t row) {
        sketch.merge_state(states[row]);
      });
    } else {
      update_sketches([values = input.get_values<typename Sketch::Input>()](
                          auto& sketch, uint32_t row) { sketch.add_value(values[row]); });
    }
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    VectorBuilder builder(call_.result_type);
    for (uint32_t group = first_group; group < first_group + group_count; ++group) {
      const std::string state = group < sketches_.size() ? sketches_[group].encode_state() : "";
      if (state.empty()) {
        builder.append_null();
      } else {
        builder.append_string(state);
      }
    }
    return builder.finish();
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return sketches_.capacity() * sizeof(BufferedSketch<Sketch>) + heap_byte_count_;
  }

 private:
  AggregateDefinition call_;
  std::vector<BufferedSketch<Sketch>> sketches_;
  size_t heap_byte_count_ = 0;
};

template <typename Sketch>
Vector encode_rows(const Vector& flat) {
  VectorBuilder builder(TypeId::kText);
  for (const auto value : std::span(flat.get_values<typename Sketch::Input>(), flat.row_count)) {
    builder.append_string(view_bytes(Sketch::make_single_state(value)));
  }
  return builder.finish();
}

}  // namespace

std::unique_ptr<Accumulator> make_sketch_accumulator(const AggregateDefinition& call) {
  if (call.function == AggregateFunction::kDistinctSketch)
    return std::make_unique<SketchAccumulator<DistinctSketch>>(call);
  return std::make_unique<SketchAccumulator<PercentileSketch>>(call);
}

Vector encode_single_sketches(AggregateFunction function, const Vector& flat) {
  if (flat.physical_type == PhysicalType::kString) return flat;
  return function == AggregateFunction::kDistinctSketch ? encode_rows<DistinctSketch>(flat)
                                                        : encode_rows<PercentileSketch>(flat);
}

}  // namespace mpp
