#include "execution/expression/time_zone.h"

#include <algorithm>

#include "common/serialization.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

// A zone has over a thousand transitions but few distinct steps between them.
struct EncodedRules {
  struct Step {
    int64_t duration = 0;
    int32_t new_offset = 0;

    bool operator==(const Step&) const = default;
  };

  int32_t first_offset = 0;
  bool is_periodic = false;
  std::vector<Step> steps;
  std::vector<uint16_t> step_indexes;
};

}  // namespace

std::string encode_time_zone(const TimeZoneRules& rules) {
  if (rules.offsets == std::vector{0}) return {};
  EncodedRules encoded{rules.offsets[0], rules.is_periodic};
  int64_t previous = 0;
  for (size_t index = 0; index < rules.transitions.size(); ++index) {
    const EncodedRules::Step step{rules.transitions[index] - previous, rules.offsets[index + 1]};
    const size_t step_index = std::ranges::find(encoded.steps, step) - encoded.steps.begin();
    if (step_index == encoded.steps.size()) encoded.steps.push_back(step);
    encoded.step_indexes.push_back(step_index);
    previous = rules.transitions[index];
  }
  return serialize(encoded);
}

class TimeZone::Table {
 public:
  struct Transition {
    int64_t instant;
    int32_t old_offset;
    int32_t new_offset;
  };

  explicit Table(const EncodedRules& rules) : offsets_{rules.first_offset} {
    int64_t instant = 0;
    for (const uint16_t step_index : rules.step_indexes) {
      transitions_.push_back(instant += rules.steps.at(step_index).duration);
      offsets_.push_back(rules.steps[step_index].new_offset);
      first_index_by_bucket_.resize(get_bucket(instant) + 1, transitions_.size() - 1);
    }
    if (rules.is_periodic) cycle_end_ = instant;
    first_index_by_bucket_.push_back(transitions_.size());
    transitions_.push_back(kNever);
    offsets_.push_back(offsets_.back());
  }

  // Returns the first transition after `instant`.
  [[nodiscard]] Transition find_next_transition(int64_t instant) const {
    constexpr int64_t kCycle = TimeZoneRules::kCycleSeconds;
    const int64_t shift = instant < cycle_end_ ? 0 : ((instant - cycle_end_) / kCycle + 1) * kCycle;
    instant -= shift;
    size_t index =
        first_index_by_bucket_[std::min(get_bucket(instant), first_index_by_bucket_.size() - 1)];
    // A bucket rarely has more than one transition, so the loop's branch is predictable.
    index += static_cast<size_t>(transitions_[index] <= instant);
    while (transitions_[index] <= instant) ++index;
    return {transitions_[index] + shift, offsets_[index], offsets_[index + 1]};
  }

  [[nodiscard]] bool has_forward_step(int64_t min_seconds) const {
    return std::ranges::adjacent_find(offsets_, [&](int32_t old_offset, int32_t new_offset) {
             return new_offset - old_offset >= min_seconds;
           }) != offsets_.end();
  }

 private:
  static constexpr int64_t kNever = int64_t{1} << 60;
  // A bucket spans 97 days.
  static constexpr int kBucketBits = 23;

  [[nodiscard]] size_t get_bucket(int64_t instant) const {
    return std::max<int64_t>(instant - transitions_[0], 0) >> kBucketBits;
  }

  // Ends with kNever.
  std::vector<int64_t> transitions_;
  std::vector<int32_t> offsets_;
  std::vector<uint16_t> first_index_by_bucket_;
  int64_t cycle_end_ = kNever;
};

std::optional<TimeZone> TimeZone::find(const Expression& call) {
  TimeZone zone;
  if (const auto* rules = std::get_if<std::string>(&call.value)) {
    if (!rules->empty()) zone.table_ = std::make_shared<Table>(deserialize<EncodedRules>(*rules));
    return zone;
  }
  const auto is_zoned = [](const Expression& part) { return part.type.id == TypeId::kTimestampTz; };
  if (is_zoned(call) || std::ranges::any_of(call.arguments, is_zoned)) return std::nullopt;
  return zone;
}

std::optional<Vector> TimeZone::compute_dates(const Vector& timestamps) const {
  if (!is_within_limits(timestamps, kExactDoubleLimits)) return std::nullopt;
  Vector dates = visit_values<int64_t>(timestamps, [&](auto values) {
    if (table_) {
      return generate_vector<int64_t>(TypeId::kDate, timestamps.row_count, [&](size_t row) {
        return divide_down(values[row] + look_up_offset(values[row]), kMicrosecondsPerDay);
      });
    }
    return generate_vector<int64_t>(TypeId::kDate, timestamps.row_count, [=](size_t row) {
      const auto date =
          static_cast<int64_t>(static_cast<double>(values[row]) / kMicrosecondsPerDay);
      return date - (date * kMicrosecondsPerDay > values[row] ? 1 : 0);
    });
  });
  dates.nulls = get_null_mask(timestamps);
  return dates;
}

bool TimeZone::has_constant_offset(int64_t instant) const {
  constexpr int64_t kMargin = 3 * kSecondsPerDay;
  const int64_t seconds = divide_down(instant, kMicrosecondsPerSecond);
  return !table_ || table_->find_next_transition(seconds - kMargin).instant > seconds + kMargin;
}

bool TimeZone::may_skip_date() const {
  return table_ && table_->has_forward_step(kSecondsPerDay / 2);
}

int64_t TimeZone::look_up_offset(int64_t instant) const {
  return table_->find_next_transition(divide_down(instant, kMicrosecondsPerSecond)).old_offset *
         kMicrosecondsPerSecond;
}

// Like PostgreSQL, this considers only the first transition after the previous day.
Int128 TimeZone::look_up_instant(Int128 local_time) const {
  if (local_time <= INT64_MIN || local_time >= INT64_MAX) return local_time;
  const int64_t seconds = divide_down(static_cast<int64_t>(local_time), kMicrosecondsPerSecond);
  const Table::Transition next = table_->find_next_transition(seconds - kSecondsPerDay);
  // A skipped local time has the old offset, and a repeated one the new offset.
  const int64_t offset =
      seconds - next.new_offset < next.instant ? next.old_offset : next.new_offset;
  return local_time - Int128{offset} * kMicrosecondsPerSecond;
}

}  // namespace mpp
