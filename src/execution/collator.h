#pragma once

// Linguistic string order. It calls the same functions of ICU and libc as PostgreSQL, on any
// thread.

#include <optional>
#include <string>
#include <string_view>

namespace mpp {

// A deterministic collation of UTF-8 strings.
struct Collation {
  bool is_icu = false;
  std::string locale;
  // The version of the coordinator's library. Rows that were sorted by another cannot be merged.
  std::string version;

  auto operator<=>(const Collation&) const = default;
};

class Collator {
 public:
  virtual ~Collator() = default;
  // Returns <0, 0 or >0. Only strings with equal bytes are equal. Thread-safe.
  [[nodiscard]] int compare(std::string_view left, std::string_view right) const {
    if (left == right) return 0;
    const int result = compare_linguistically(left, right);
    return result != 0 ? result : left.compare(right);
  }
  [[nodiscard]] virtual std::string get_version() const = 0;

 private:
  [[nodiscard]] virtual int compare_linguistically(std::string_view left,
                                                   std::string_view right) const = 0;
};

// Returns the collation with this process's version, or nullopt if the process lacks the locale.
std::optional<Collation> describe_collation(bool is_icu, std::string locale);

// Returns null for nullopt, and otherwise a collator that lives as long as the process. Throws
// Error if this process lacks the locale, or has another version of it.
const Collator* find_collator(const std::optional<Collation>& collation);

}  // namespace mpp
