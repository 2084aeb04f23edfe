#include "execution/expression/value_generators.h"

#include <openssl/rand.h>

#include "common/error.h"
#include "execution/expression/node.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// From 1970-01-01 to 2000-01-01, where timestamps start.
constexpr int64_t kUnixEpochOffsetMs = 946'684'800'000;

template <typename T>
std::vector<T> generate_random_words(uint32_t count) {
  std::vector<T> words(count);
  if (RAND_bytes(reinterpret_cast<unsigned char*>(words.data()),
                 static_cast<int>(count * sizeof(T))) != 1) {
    throw Error(sqlstate::kInternalError, "could not generate random values");
  }
  return words;
}

// Sets the version and the variant of RFC 9562. The engine stores a uuid with an inverted sign bit.
Int128 make_uuid(UInt128 bits, unsigned version) {
  bits = (bits & ~(UInt128{0xF} << 76)) | (UInt128{version} << 76);
  bits = (bits & ~(UInt128{0b11} << 62)) | (UInt128{0b10} << 62);
  return static_cast<Int128>(bits ^ (UInt128{1} << 127));
}

class GeneratorNode final : public ExpressionNode {
 public:
  GeneratorNode(const Expression& call, const EvaluationContext& context)
      : call_(call), context_(context) {}

  Vector evaluate(const Batch& input) override {
    const uint32_t row_count = input.row_count;
    if (call_.text == kClockTimeFunction)
      return make_constant_vector(call_.type.id, read_clock(), row_count);
    if (call_.text == kTaskIdFunction) {
      if (!task_id_) task_id_ = generate_random_words<Int128>(1)[0];
      return make_constant_vector(call_.type.id, *task_id_, row_count);
    }
    if (call_.text == kTaskRowNumberFunction) {
      return generate_vector<int64_t>(
          call_.type.id, row_count,
          [first = std::exchange(next_row_number_, next_row_number_ + row_count)](size_t row) {
            return first + static_cast<int64_t>(row);
          });
    }
    if (call_.text == kRandomFloatFunction) {
      const std::vector words = generate_random_words<uint64_t>(row_count);
      return generate_vector<double>(call_.type.id, row_count, [&](size_t row) {
        return static_cast<double>(words[row] >> 12) * 0x1p-52;
      });
    }
    const std::vector words = generate_random_words<UInt128>(row_count);
    if (call_.text == kRandomUuidFunction) {
      return generate_vector<Int128>(call_.type.id, row_count,
                                     [&](size_t row) { return make_uuid(words[row], 4); });
    }
    // As in PostgreSQL, the 12 bits after the version hold the fraction of the millisecond.
    const int64_t time_us = read_clock() + kUnixEpochOffsetMs * 1000;
    const auto time_bits =
        static_cast<UInt128>((time_us / 1000 << 16) | (time_us % 1000 * 4096 / 1000));
    return generate_vector<Int128>(call_.type.id, row_count, [&](size_t row) {
      return make_uuid((time_bits << 64) | (words[row] >> 64), 7);
    });
  }

 private:
  [[nodiscard]] int64_t read_clock() const {
    const auto elapsed_time = std::chrono::steady_clock::now() - context_.start_time;
    return std::get<int64_t>(call_.arguments.at(0).value) +
           elapsed_time / std::chrono::microseconds(1);
  }

  Expression call_;
  const EvaluationContext& context_;
  std::optional<Int128> task_id_;
  int64_t next_row_number_ = 1;
};

}  // namespace

NodePointer compile_value_generator(const Expression& call, const CompilationScope& scope) {
  return std::make_unique<GeneratorNode>(call, scope.context);
}

}  // namespace mpp
