#pragma once

// State of a session that ends with its transaction. A feature declares a TransactionLocal<T> at
// namespace scope, and needs no call in the transaction hooks.

#include <cstdint>
#include <optional>
#include <utility>

namespace mpp {

// The list of the variables that have a value, from the newest to the oldest.
class TransactionLocals {
 public:
  TransactionLocals(const TransactionLocals&) = delete;

  // Destroys all values, the newest first. Called when a transaction commits, aborts or is
  // prepared.
  static void reset_all() noexcept {
    while (newest_ != nullptr) std::exchange(newest_, newest_->older_)->destroy_value();
  }

  // Called when the subtransaction `first_id` aborts. Its descendants have higher ids.
  static void abort_subtransaction(uint32_t first_id) noexcept {
    for (TransactionLocals* variable = newest_; variable != nullptr; variable = variable->older_)
      variable->roll_back_value(first_id);
  }

 protected:
  constexpr TransactionLocals() = default;
  ~TransactionLocals() = default;

  void register_value() { older_ = std::exchange(newest_, this); }

 private:
  virtual void destroy_value() noexcept = 0;
  virtual void roll_back_value(uint32_t first_id) noexcept = 0;

  static inline TransactionLocals* newest_ = nullptr;
  TransactionLocals* older_ = nullptr;
};

// Creates a T at its first use in a transaction. If T has a method
// `discard_subtransaction(first_id)`, the abort of a subtransaction calls it. Neither that nor T's
// destructor may throw.
template <typename T>
class TransactionLocal final : TransactionLocals {
 public:
  constexpr TransactionLocal() = default;

  // The results are valid until the transaction ends.
  T& operator*() {
    if (!value_) {
      value_.emplace();
      register_value();
    }
    return *value_;
  }
  T* operator->() { return &**this; }
  // Returns null instead of creating the value.
  T* find_value() { return value_ ? &*value_ : nullptr; }

 private:
  void destroy_value() noexcept override { value_.reset(); }

  void roll_back_value(uint32_t first_id) noexcept override {
    if constexpr (requires { value_->discard_subtransaction(first_id); })
      (*this)->discard_subtransaction(first_id);
  }

  std::optional<T> value_;
};

}  // namespace mpp
