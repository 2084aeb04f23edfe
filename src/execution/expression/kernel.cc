#include "execution/expression/kernel.h"

#include "execution/expression/constant_map.h"
#include "execution/expression/statistics_kernels.h"

#include <absl/strings/match.h>

#include <algorithm>

namespace mpp {
namespace {

ValueClass get_value_class(TypeId type_id) {
  if (type_id == TypeId::kNumeric) return ValueClass::kNumeric;
  return visit_physical_type(get_physical_type(type_id),
                             []<typename T>() { return kernel_internal::kValueClass<T>; });
}

bool accepts_arguments(const KernelEntry& entry, std::span<const Expression> arguments) {
  const size_t parameter_count = entry.signature.size();
  if (arguments.size() < parameter_count) return false;
  if (arguments.size() > parameter_count && !entry.traits.is_variadic) return false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const TypeId type_id = arguments[index].type.id;
    if ((type_id == TypeId::kOpaque && !entry.traits.accepts_opaque) ||
        get_value_class(type_id) != entry.signature[std::min(index, parameter_count - 1)]) {
      return false;
    }
  }
  return true;
}

}  // namespace

void KernelRegistry::add_factory(Names names, const std::vector<ValueClass>& signature,
                                 KernelTraits traits, const KernelFactory& factory) {
  for (const std::string_view name : names)
    entries_[name].push_back({signature, traits, factory, version_});
}

void KernelRegistry::add_vector_function(Names names, const std::vector<ValueClass>& signature,
                                         KernelTraits traits,
                                         const std::function<Vector(TypeId, Arguments)>& function) {
  add_factory(names, signature, traits, [function](const Expression& call, const SessionSettings&) {
    return Kernel(std::bind_front(function, call.type.id));
  });
}

const KernelEntry* KernelRegistry::find_entry(const Expression& call) {
  // Never destroyed, because executor threads may outlive static destructors.
  static const KernelRegistry* const registry = [] {
    auto* instance = new KernelRegistry;
    register_integer_kernels(*instance);
    register_float_kernels(*instance);
    register_numeric_kernels(*instance);
    register_datetime_kernels(*instance);
    register_datetime_field_kernels(*instance);
    register_string_kernels(*instance);
    register_like_kernels(*instance);
    register_regex_kernels(*instance);
    register_copy_line_kernel(*instance);
    register_list_kernels(*instance);
    register_statistics_kernels(*instance);
    register_datetime_format_kernels(*instance);
    register_equality_key_kernels(*instance);
    register_constant_map_kernel(*instance);
    instance->version_ = kStoredValueKernelVersion;
    register_array_kernels(*instance);
    register_jsonb_kernels(*instance);
    register_math_kernels(*instance);
    register_parsing_kernels(*instance);
    register_regex_array_kernels(*instance);
    register_text_kernels(*instance);
    return instance;
  }();
  const auto overloads = registry->entries_.find(call.text);
  if (overloads == registry->entries_.end()) return nullptr;
  for (const KernelEntry& entry : overloads->second) {
    if (call.type.id == TypeId::kOpaque && !entry.traits.accepts_opaque) continue;
    if (accepts_arguments(entry, call.arguments)) return &entry;
  }
  return nullptr;
}

std::string_view get_setting(const SessionSettings& settings, std::string_view name) {
  for (const auto& [setting_name, value] : settings) {
    if (absl::EqualsIgnoreCase(setting_name, name)) return value;
  }
  return {};
}

void throw_division_by_zero() { throw Error(sqlstate::kDivisionByZero, "division by zero"); }

uint32_t get_kernel_version(const Expression& call) {
  return KernelRegistry::find_entry(call)->version;
}

bool has_native_function(const Expression& call, const SessionSettings& settings) {
  const KernelEntry* entry = KernelRegistry::find_entry(call);
  return entry != nullptr && entry->factory(call, settings) != nullptr;
}

}  // namespace mpp
