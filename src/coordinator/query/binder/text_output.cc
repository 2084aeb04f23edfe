#include "coordinator/query/binder/text_output.h"

#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"
#include "planner/plan_tree.h"

extern "C" {
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
}

namespace mpp {

std::optional<Expression> convert_to_text(Expression value, const CallBuilder& calls) {
  if (value.type.id == TypeId::kText) return value;
  if (value.type.id == TypeId::kBpchar || value.type.postgres_oid == UNKNOWNOID) {
    return make_relabel(std::move(value), kTextType);
  }
  if (value.type.postgres_oid == InvalidOid || is_volatile(value)) return std::nullopt;
  if (is_enum(value.type)) return get_enum_label(value);
  Oid function_oid = InvalidOid;
  bool is_varlena = false;
  call_postgres([&] { getTypeOutputInfo(value.type.postgres_oid, &function_oid, &is_varlena); });
  Expression call =
      make_function(std::string(get_builtin_symbol(function_oid)), kTextType, {std::move(value)});
  if (!calls.bind_kernel(call)) return std::nullopt;
  return call;
}

}  // namespace mpp
