#include "execution/expression/constant_map.h"

#include "common/serialization.h"
#include "common/vector_builder.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

Kernel make_map_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* serialized_map = std::get_if<std::string>(&call.value);
  if (serialized_map == nullptr) return nullptr;
  const auto entries = deserialize<ConstantMap>(*serialized_map);
  absl::flat_hash_map<std::string, Value> values(entries.begin(), entries.end());
  return [values = std::move(values), type_id = call.type.id](Arguments arguments) {
    const Vector& keys = arguments[0];
    const Value null;
    VectorBuilder builder(type_id);
    for (uint32_t row = 0; row < keys.row_count; ++row) {
      const uint32_t position = keys.layout == Layout::kConstant ? 0 : row;
      const auto entry = keys.nulls && keys.nulls[position] != 0
                             ? values.end()
                             : values.find(keys.get_values<std::string_view>()[position]);
      builder.append_value(entry != values.end() ? entry->second : null);
    }
    return builder.finish();
  };
}

}  // namespace

void register_constant_map_kernel(KernelRegistry& registry) {
  registry.add_factory({"map_constants"}, {ValueClass::kString}, kExpensiveAndTotal,
                       make_map_kernel);
}

}  // namespace mpp
