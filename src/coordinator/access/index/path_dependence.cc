#include "coordinator/access/index/path_dependence.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "coordinator/access/index/index_code.h"
#include "coordinator/access/index/shadowing_objects.h"
#include "coordinator/access/index/source_operators.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/function_source.h"
#include "postgres/catalog_rows.h"
#include "postgres/nested_types.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_amop.h"
#include "catalog/pg_amproc.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "parser/parser.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/regproc.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Returns null if the object has been dropped.
HeapTuple copy_cached_row(int cache_id, Oid oid) {
  return call_postgres([&] { return SearchSysCacheCopy1(cache_id, ObjectIdGetDatum(oid)); });
}

// The next two functions are C-style code. Returns null for NULL.
const char* read_function_text(HeapTuple function, AttrNumber attribute) {
  bool is_null = false;
  const Datum value = SysCacheGetAttr(PROCOID, function, attribute, &is_null);
  return is_null ? nullptr : TextDatumGetCString(value);
}

bool has_own_path(HeapTuple function) {
  bool is_null = false;
  const Datum settings = SysCacheGetAttr(PROCOID, function, Anum_pg_proc_proconfig, &is_null);
  List* names = NIL;
  List* values = NIL;
  if (!is_null) TransformGUCArray(DatumGetArrayTypeP(settings), &names, &values);
  foreach_ptr(char, name, names) {
    if (pg_strcasecmp(name, "search_path") == 0) return true;
  }
  return false;
}

// In the type cache, the SQL functions of these expressions are inlined.
std::vector<std::string> read_domain_checks(Oid type_oid) {
  std::vector<std::string> trees;
  {
    const CatalogRows rows(ConstraintRelationId, ConstraintTypidIndexId,
                           Anum_pg_constraint_contypid, type_oid, nullptr);
    for (HeapTuple row : rows) trees.push_back(rows.read_bytes(row, Anum_pg_constraint_conbin));
  }
  call_postgres([] { UnlockRelationOid(ConstraintRelationId, AccessShareLock); });
  return trees;
}

// Returns whether a built-in function runs a query, or the checks of a type that it gets as a
// value.
bool can_run_any_code(Oid function_oid) {
  constexpr Oid kTypeInputOids[] = {F_PG_INPUT_IS_VALID, F_PG_INPUT_ERROR_INFO, F_DOMAIN_IN,
                                    F_ARRAY_IN,          F_RECORD_IN,           F_RANGE_IN,
                                    F_MULTIRANGE_IN};
  return std::ranges::count(kTypeInputOids, function_oid) > 0 ||
         analyze_function(function_oid).may_run_query;
}

// The names that an index's code may look up in its caller's search_path.
struct NameLookups {
  // With a function that uses each. The empty name stands for those of types and the like.
  std::map<std::string, Oid> names;
  // A function that may use any name.
  Oid opaque_function_oid = InvalidOid;
  // The owners of SECURITY DEFINER functions, for whom the same search_path has other schemas.
  std::set<Oid> role_oids;
  // The schemas of the base types in use, as of citext. Other writers have them in their paths.
  std::set<Oid> type_schema_oids;
};

// Follows all code that the worker can reach before a function sets a path. Each step adds at least
// what PostgreSQL would run or look up, and code that it cannot follow is opaque.
class LookupCollector {
 public:
  NameLookups collect_lookups(Relation index) {
    for (const AttrNumber attribute : {Anum_pg_index_indexprs, Anum_pg_index_indpred})
      add_tree(call_postgres([&] { return read_index_definition(index, attribute); }));
    add_operator_classes();
    for (add_casts(); !pending_function_oids_.empty(); add_casts()) {
      for (const Oid function_oid : std::exchange(pending_function_oids_, {}))
        add_definition(function_oid);
    }
    return std::move(lookups_);
  }

 private:
  void add_opaque_code() {
    if (function_oid_ != InvalidOid) lookups_.opaque_function_oid = function_oid_;
  }

  // Any comparison or sort may use one. Only superusers create them.
  void add_operator_classes() {
    const auto add_member = [&](Oid oid) {
      if (oid >= FirstNormalObjectId && call_postgres([&] { return is_interpreted_function(oid); }))
        add_function(oid);
    };
    visit_latest_catalog_rows(AccessMethodProcedureRelationId, [&](HeapTuple row) {
      add_member(get_form<FormData_pg_amproc>(row).amproc);
    });
    visit_latest_catalog_rows(AccessMethodOperatorRelationId, [&](HeapTuple row) {
      const Oid oid = get_form<FormData_pg_amop>(row).amopopr;
      if (oid >= FirstNormalObjectId) add_member(call_postgres([&] { return get_opcode(oid); }));
    });
  }

  // Built-in code can make an array or a multirange of any value.
  [[nodiscard]] bool is_type_reached(Oid type_oid) const {
    if (type_oid < FirstNormalObjectId || visited_type_oids_.contains(type_oid)) return true;
    const Oid element_oid = call_postgres([&] {
      return type_is_array(type_oid) ? get_element_type(type_oid) : get_multirange_range(type_oid);
    });
    return element_oid != InvalidOid && is_type_reached(element_oid);
  }

  // A source text has no token for an implicit cast, and built-in functions such as to_json() and
  // that of text || value look for a cast when they run.
  void add_casts() {
    visit_latest_catalog_rows(CastRelationId, [&](HeapTuple row) {
      const auto& cast = get_form<FormData_pg_cast>(row);
      if (cast.oid >= FirstNormalObjectId && is_type_reached(cast.castsource) &&
          is_type_reached(cast.casttarget)) {
        add_function(cast.castfunc);
      }
    });
  }

  void add_stored_tree(const char* text) {
    if (text != nullptr && *text != '\0')
      add_tree(call_postgres([&] { return stringToNode(text); }));
  }

  void add_tree(void* tree) {
    visit_descendants(tree, [&](Node* node, Index) {
      // add_type() covers the input function of a conversion.
      if (!IsA(node, CoerceViaIO))
        visit_node_functions(node, [&](Oid function_oid) { add_function(function_oid); });
      // A conversion to regconfig, for example, looks up its value.
      if (function_oid_ != InvalidOid && analyze_node(node).is_mutable())
        lookups_.names.emplace("", function_oid_);
      if (IsA(node, RangeTblEntry)) add_relation(as<RangeTblEntry>(node)->relid);
      if (IsA(node, Var) || (is_scalar_operation(node) && !IsA(node, List) && !IsA(node, CaseWhen)))
        add_type(call_postgres([&] { return exprType(node); }));
    });
  }

  void add_type(Oid type_oid) {
    if (type_oid < FirstNormalObjectId || visited_type_oids_.contains(type_oid)) return;
    foreach_oid(oid, call_postgres([&] { return list_nested_types(type_oid); })) {
      if (oid < FirstNormalObjectId || !visited_type_oids_.insert(oid).second) continue;
      if (HeapTuple row = copy_cached_row(TYPEOID, oid)) {
        const auto& type = get_form<FormData_pg_type>(row);
        if (type.typtype == TYPTYPE_BASE && !IsTrueArrayType(&type))
          lookups_.type_schema_oids.insert(type.typnamespace);
      }
      for (const std::string& check : read_domain_checks(oid)) add_stored_tree(check.c_str());
    }
  }

  void add_relation(Oid relation_oid) {
    HeapTuple row =
        relation_oid < FirstNormalObjectId ? nullptr : copy_cached_row(RELOID, relation_oid);
    if (row == nullptr) return;
    const auto& relation = get_form<FormData_pg_class>(row);
    if (relation.relrowsecurity ||
        (relation.relkind != RELKIND_RELATION && relation.relkind != RELKIND_PARTITIONED_TABLE &&
         relation.relkind != RELKIND_COMPOSITE_TYPE)) {
      add_opaque_code();
    }
    add_type(relation.reltype);
  }

  void add_function(Oid function_oid) {
    if (function_oid < FirstNormalObjectId) {
      if (function_oid != InvalidOid && can_run_any_code(function_oid)) add_opaque_code();
    } else if (visited_function_oids_.insert(function_oid).second) {
      pending_function_oids_.push_back(function_oid);
    }
  }

  void add_definition(Oid function_oid) {
    HeapTuple row = copy_cached_row(PROCOID, function_oid);
    if (row == nullptr) return;
    const auto& function = get_form<FormData_pg_proc>(row);
    const auto read_text = [&](AttrNumber attribute) {
      return call_postgres([&] { return read_function_text(row, attribute); });
    };
    // The caller evaluates the arguments, and an aggregate's functions.
    function_oid_ = InvalidOid;
    add_stored_tree(read_text(Anum_pg_proc_proargdefaults));
    for (const Oid type_oid : std::span(&function.proargtypes.values[0], function.pronargs))
      add_type(type_oid);
    add_type(function.prorettype);
    foreach_oid(oid, call_postgres([&] { return list_support_functions(function_oid); }))
        add_function(oid);
    if (call_postgres([&] { return !is_interpreted_function(function_oid) || has_own_path(row); }))
      return;

    function_oid_ = function_oid;
    if (function.prosecdef) lookups_.role_oids.insert(function.proowner);
    if (const char* body = read_text(Anum_pg_proc_prosqlbody)) return add_stored_tree(body);
    const std::string_view language =
        call_postgres([&] { return get_language_name(function.prolang, false); });
    if (language != "sql" && language != "plpgsql") return add_opaque_code();
    add_output_types(row);
    add_source(read_text(Anum_pg_proc_prosrc));
  }

  void add_output_types(HeapTuple function) {
    Oid* type_oids = nullptr;
    char** names = nullptr;
    char* modes = nullptr;
    const int count =
        call_postgres([&] { return get_func_arg_info(function, &type_oids, &names, &modes); });
    for (const Oid type_oid : std::span(type_oids, count)) add_type(type_oid);
  }

  void add_source(const char* source) {
    const std::vector<Token> tokens = split_tokens(source);
    // The worker always has standard_conforming_strings.
    if (tokens.empty() || (!standard_conforming_strings && strchr(source, '\\') != nullptr))
      add_opaque_code();
    lookups_.names.emplace("", function_oid_);
    for (const auto& [schema, name] : list_source_operators(tokens)) {
      if (schema.empty()) lookups_.names.emplace(name, function_oid_);
      add_operator(schema.empty() ? "pg_catalog" : schema, name);
    }
    for (size_t index = 1; index < tokens.size(); ++index) {
      const Token& token = tokens[index];
      const bool follows_dot = tokens[index - 1].code == '.';
      const std::string& qualifier = follows_dot ? tokens[index - 2].text : "pg_catalog";
      if (token.code == kUnicodeIdentifier) add_opaque_code();
      if (token.code != kIdentifier) continue;
      const Token& next = get_token(tokens, index + 1);
      if (token.text == "execute" || token.text == "do") add_opaque_code();
      add_named_type(qualifier, token.text);
      // value.name can mean name(value).
      if (follows_dot != (next.code == '(')) {
        lookups_.names.emplace(token.text, function_oid_);
        add_named_functions("pg_catalog", token.text);
      } else if (follows_dot) {
        add_named_functions(qualifier, token.text);
      }
    }
  }

  // Returns InvalidOid if `qualifier` is only a table's alias or a variable.
  static Oid find_schema(const std::string& qualifier) {
    return call_postgres([&] { return get_namespace_oid(qualifier.c_str(), true); });
  }

  void add_named_type(const std::string& qualifier, const std::string& name) {
    const Oid schema_oid = find_schema(qualifier);
    add_relation(call_postgres([&] { return get_relname_relid(name.c_str(), schema_oid); }));
    add_type(call_postgres([&] {
      return GetSysCacheOid2(TYPENAMENSP, Anum_pg_type_oid, CStringGetDatum(name.c_str()),
                             ObjectIdGetDatum(schema_oid));
    }));
  }

  void add_named_functions(const std::string& qualifier, const std::string& name) {
    const Oid schema_oid = find_schema(qualifier);
    foreach_oid(oid, call_postgres([&] { return list_named_objects(PROCNAMEARGSNSP, name); })) {
      if (call_postgres([&] { return get_func_namespace(oid); }) == schema_oid) add_function(oid);
    }
  }

  void add_operator(const std::string& qualifier, const std::string& name) {
    const Oid schema_oid = find_schema(qualifier);
    foreach_oid(oid, call_postgres([&] { return list_named_objects(OPERNAMENSP, name); })) {
      HeapTuple row = oid < FirstNormalObjectId ? nullptr : copy_cached_row(OPEROID, oid);
      if (row != nullptr && get_form<FormData_pg_operator>(row).oprnamespace == schema_oid)
        add_function(get_form<FormData_pg_operator>(row).oprcode);
    }
  }

  NameLookups lookups_;
  // The function whose body is being read, if any.
  Oid function_oid_ = InvalidOid;
  std::vector<Oid> pending_function_oids_;
  absl::flat_hash_set<Oid> visited_function_oids_;
  absl::flat_hash_set<Oid> visited_type_oids_;
};

[[noreturn]] void report_dependence(Relation index, Oid function_oid, const ObjectAddress& object) {
  call_postgres([&] {
    const char* description = getObjectDescription(&object, true);
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("cannot check index \"%s\" for a role that may not read all rows",
                   RelationGetRelationName(index)),
            errdetail("Function %s has no search_path of its own, and with that of the session it "
                      "may use %s.",
                      format_procedure(function_oid),
                      description != nullptr ? description : "a dropped object"),
            errhint("Use ALTER FUNCTION ... SET search_path."));
  });
  pg_unreachable();
}

}  // namespace

void check_path_independence(Relation index, bool has_interpreted_comparison) {
  NameLookups lookups = LookupCollector().collect_lookups(index);
  if (lookups.names.empty() && lookups.opaque_function_oid == InvalidOid) return;
  // Another role has this role's private schema in its path only on purpose, and the worker has
  // verified the keys of its own rows. That holds for no owner, function's role or comparison.
  const Oid writer_oid = GetUserId();
  const bool is_only_writer =
      lookups.role_oids.insert(writer_oid).second && !has_interpreted_comparison &&
      !call_postgres([&] { return has_privs_of_role(writer_oid, index->rd_rel->relowner); });
  for (const Oid role_oid : lookups.role_oids) {
    for (const auto& [name, object] : find_shadowing_objects(
             role_oid, lookups.type_schema_oids, is_only_writer && role_oid == writer_oid)) {
      const auto use = lookups.names.find(name);
      if (use != lookups.names.end()) report_dependence(index, use->second, object);
      if (lookups.opaque_function_oid != InvalidOid)
        report_dependence(index, lookups.opaque_function_oid, object);
    }
  }
}

}  // namespace mpp
