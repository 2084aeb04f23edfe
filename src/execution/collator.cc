#include "execution/collator.h"

#include <dlfcn.h>
#include <fmt/ranges.h>
#include <gnu/libc-version.h>

#include <array>
#include <clocale>
#include <cstring>
#include <map>
#include <memory>

#include "common/error.h"
#include "common/mutex.h"

namespace mpp {
namespace {

// The server has loaded ICU, whose symbols end in its major version. Linking to one version would
// keep this library from loading into a server that was built with another.
template <typename Function>
Function* find_icu_function(std::string_view name) {
  constexpr int kFirstVersion = 55;
  constexpr int kLastVersion = 200;
  void* address = dlsym(RTLD_DEFAULT, std::string(name).c_str());
  for (int version = kFirstVersion; address == nullptr && version <= kLastVersion; ++version) {
    address = dlsym(RTLD_DEFAULT, fmt::format("{}_{}", name, version).c_str());
  }
  return reinterpret_cast<Function*>(address);
}

// ICU reports a failure as a positive status.
class IcuCollator final : public Collator {
 public:
  static std::unique_ptr<Collator> open(const std::string& locale) {
    auto* open_collator = find_icu_function<void*(const char*, int*)>("ucol_open");
    int status = 0;
    void* handle = open_collator != nullptr ? open_collator(locale.c_str(), &status) : nullptr;
    return handle != nullptr && status <= 0 ? std::make_unique<IcuCollator>(handle) : nullptr;
  }

  explicit IcuCollator(void* handle) : handle_(handle) {}

  [[nodiscard]] std::string get_version() const override {
    std::array<uint8_t, 4> version{};
    find_icu_function<void(const void*, uint8_t*)>("ucol_getVersion")(handle_, version.data());
    return fmt::to_string(fmt::join(version, "."));
  }

 private:
  using Compare = int(const void*, const char*, int32_t, const char*, int32_t, int*);

  [[nodiscard]] int compare_linguistically(std::string_view left,
                                           std::string_view right) const override {
    int status = 0;
    const int result = compare_(handle_, left.data(), static_cast<int32_t>(left.size()),
                                right.data(), static_cast<int32_t>(right.size()), &status);
    if (status > 0)
      throw_error(sqlstate::kInternalError, "collation failed: ICU status {}", status);
    return result;
  }

  void* const handle_;
  Compare* const compare_ = find_icu_function<Compare>("ucol_strcollUTF8");
};

class LibcCollator final : public Collator {
 public:
  static std::unique_ptr<Collator> open(const std::string& locale) {
    locale_t handle = newlocale(LC_COLLATE_MASK | LC_CTYPE_MASK, locale.c_str(), nullptr);
    return handle != nullptr ? std::make_unique<LibcCollator>(handle) : nullptr;
  }

  explicit LibcCollator(locale_t handle) : handle_(handle) {}

  [[nodiscard]] std::string get_version() const override { return gnu_get_libc_version(); }

 private:
  [[nodiscard]] int compare_linguistically(std::string_view left,
                                           std::string_view right) const override {
    return strcoll_l(std::string(left).c_str(), std::string(right).c_str(), handle_);
  }

  locale_t handle_;
};

// Returns null if the locale does not exist.
const Collator* open_collator(bool is_icu, const std::string& locale) {
  static Mutex mutex;
  // Never destroyed, because executor threads may sort while the process exits.
  static auto& collators = *new std::map<std::pair<bool, std::string>, std::unique_ptr<Collator>>();
  const MutexLock lock(mutex);
  std::unique_ptr<Collator>& collator = collators[{is_icu, locale}];
  if (!collator) collator = is_icu ? IcuCollator::open(locale) : LibcCollator::open(locale);
  return collator.get();
}

}  // namespace

std::optional<Collation> describe_collation(bool is_icu, std::string locale) {
  const Collator* collator = open_collator(is_icu, locale);
  if (collator == nullptr) return std::nullopt;
  return Collation{is_icu, std::move(locale), collator->get_version()};
}

const Collator* find_collator(const std::optional<Collation>& collation) {
  if (!collation) return nullptr;
  const Collator* collator = open_collator(collation->is_icu, collation->locale);
  const std::string version = collator != nullptr ? collator->get_version() : "none";
  if (version == collation->version) return collator;
  throw Error(ErrorInfo{
      .sqlstate = std::string(sqlstate::kFeatureNotSupported),
      .message =
          fmt::format("locale \"{}\" has version {} on the coordinator, but {} on a data node",
                      collation->locale, collation->version, version),
      .hint =
          "Install the same locales on all machines, or set mpp.enable_query_pushdown to off."});
}

}  // namespace mpp
