#include "coordinator/analysis/view_dependence.h"

#include <algorithm>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/view_normalization.h"
#include "coordinator/analysis/zone_names.h"
#include "postgres/nested_types.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/pg_type.h"
#include "rewrite/prs2lock.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

constexpr Oid kCatalogTypeOids[] = {
    RECORDOID,      REGCLASSOID, REGCOLLATIONOID, REGCONFIGOID, REGDICTIONARYOID, REGNAMESPACEOID,
    REGOPERATOROID, REGOPEROID,  REGPROCEDUREOID, REGPROCOID,   REGROLEOID,       REGTYPEOID};
// The other immutable functions that read the catalog have an argument of one of those types.
constexpr Oid kCatalogReaderOids[] = {F_SATISFIES_HASH_PARTITION};

using ReasonFinder = std::optional<std::string> (*)(Node*);

// Returns the first reason for a node of an expression that the view evaluates for source rows.
std::optional<std::string> find_first_reason(Oid view_oid, ReasonFinder find_reason) {
  const OpenRelation view(view_oid, NoLock);
  // An invalidation message can free the rule.
  const Query* query = call_postgres([&] {
    return normalize_view_query(linitial_node(Query, view->rd_rules->rules[0]->actions));
  });
  std::optional<std::string> reason;
  const auto search_tree = [&](void* tree) {
    return has_descendant(tree, [&](Node* node, Index) {
      reason = find_reason(node);
      return reason.has_value();
    });
  };
  const auto search_aggregate = [&](Node* node, Index) {
    return IsA(node, Aggref) && search_tree(node);
  };
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (search_tree(entry->groupexprs)) return reason;
  }
  const bool is_found = search_tree(query->jointree) ||
                        has_descendant(query->targetList, search_aggregate) ||
                        has_descendant(query->havingQual, search_aggregate);
  return is_found ? reason : std::nullopt;
}

// C-style code. Returns whether no statement can change what functions do with values of the type.
// That excludes composite types, the names of objects, and types with user-defined comparisons.
bool has_fixed_meaning(Oid type_oid) {
  foreach_oid(oid, list_nested_types(type_oid)) {
    const char kind = get_typtype(oid);
    if (kind == TYPTYPE_ENUM || kind == TYPTYPE_DOMAIN || get_element_type(oid) != InvalidOid)
      continue;
    if (oid >= FirstNormalObjectId || kind == TYPTYPE_COMPOSITE ||
        std::ranges::count(kCatalogTypeOids, oid) > 0)
      return false;
  }
  return true;
}

// Returns whether `node` computes nothing from the contents of its operands but to select a field.
// The view's dependencies protect that field from ALTER TYPE.
bool ignores_operand_types(Node* node) {
  if (IsA(node, NullTest)) return !as<NullTest>(node)->argisrow;
  // min and max are computed by the engine, for its own types only.
  return IsA(node, FieldSelect) || IsA(node, RelabelType) || IsA(node, Aggref) ||
         IsA(node, TargetEntry) || IsA(node, List) || IsA(node, FromExpr) || IsA(node, JoinExpr);
}

// Returns the type of an operand of `node` that lacks a fixed meaning, or InvalidOid.
Oid find_dependent_operand_type(Node* node) {
  Oid type_oid = InvalidOid;
  has_child(node, [&](Node* operand) {
    type_oid = IsA(operand, List) ? find_dependent_operand_type(operand) : call_postgres([&] {
      return has_fixed_meaning(exprType(operand)) ? InvalidOid : exprType(operand);
    });
    return type_oid != InvalidOid;
  });
  return type_oid;
}

const char* find_named_zone(Node* node) {
  return IsA(node, FuncExpr) ? find_zone_name(as<FuncExpr>(node)->funcid, as<FuncExpr>(node)->args)
                             : nullptr;
}

std::optional<std::string> find_node_dependence(Node* node) {
  const SettingSet settings = analyze_node(node).read_settings;
  if (!settings.is_empty() && find_named_zone(node) == nullptr) {
    return fmt::format("its definition depends on the setting \"{}\"",
                       settings.list_names().front());
  }
  if (IsA(node, FuncExpr) && std::ranges::count(kCatalogReaderOids, as<FuncExpr>(node)->funcid) > 0)
    return "its definition calls a function that reads the catalog";
  const Oid type_oid = ignores_operand_types(node) ? InvalidOid : find_dependent_operand_type(node);
  if (type_oid == InvalidOid) return std::nullopt;
  return fmt::format("its definition depends on the catalog through a value of type {}",
                     call_postgres([&] { return format_type_be(type_oid); }));
}

std::optional<std::string> find_redefined_zone(Node* node) {
  const char* name = find_named_zone(node);
  if (name == nullptr || !is_zone_name_redefined(name)) return std::nullopt;
  return fmt::format("TimeZone or timezone_abbreviations redefines '{}'", name);
}

}  // namespace

std::optional<std::string> find_dependence_reason(Oid view_oid) {
  return find_first_reason(view_oid, find_node_dependence);
}

std::optional<std::string> find_redefined_zone_reason(Oid view_oid) {
  return find_first_reason(view_oid, find_redefined_zone);
}

}  // namespace mpp
