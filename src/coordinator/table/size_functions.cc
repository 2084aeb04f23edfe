#include "coordinator/table/size_functions.h"

#include "coordinator/table/table_storage.h"
#include "host/host_objects.h"
#include "host/settings.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_proc_d.h"
#include "catalog/pg_type_d.h"
#include "commands/defrem.h"
#include "funcapi.h"
#include "nodes/nodeFuncs.h"
#include "parser/analyze.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

post_parse_analyze_hook_type next_analyze_hook;

// Returns one entry per node, or none if the relation is not a distributed table.
std::vector<StorageSize> measure_on_nodes(Oid relation_oid) {
  Relation relation = call_host([&] { return try_relation_open(relation_oid, AccessShareLock); });
  if (relation == nullptr) return {};
  std::vector<StorageSize> node_sizes;
  if (is_distributed_table(relation)) {
    for (const auto& sizes : request_storage_sizes({describe_table(relation)->schema.storage_id})) {
      node_sizes.push_back(sizes.empty() ? StorageSize{} : sizes.front());
    }
  }
  call_host([&] { relation_close(relation, AccessShareLock); });
  return node_sizes;
}

// Counts every copy of a replicated table.
Datum get_size(FunctionCallInfo call, PGFunction get_local_size) {
  const int64 byte_count = call_cpp([&] {
    const std::vector<StorageSize> sizes = measure_on_nodes(DatumGetObjectId(call->args[0].value));
    int64 total = sizes.empty() ? -1 : 0;
    for (const StorageSize& size : sizes) total += static_cast<int64>(size.byte_count);
    return total;
  });
  return byte_count >= 0 ? Int64GetDatum(byte_count) : get_local_size(call);
}

Datum get_main_fork_size(FunctionCallInfo call) {
  LOCAL_FCINFO(fork_call, 2);
  InitFunctionCallInfoData(*fork_call, nullptr, 2, InvalidOid, nullptr, nullptr);
  fork_call->args[0] = call->args[0];
  fork_call->args[1] = {CStringGetTextDatum("main"), false};
  const Datum size = pg_relation_size(fork_call);
  call->isnull = fork_call->isnull;
  return size;
}

// Returns InvalidOid if the extension has no version of the function.
Oid find_replacement(Oid function_oid) {
  if (function_oid != F_PG_RELATION_SIZE_REGCLASS && function_oid != F_PG_TABLE_SIZE &&
      function_oid != F_PG_TOTAL_RELATION_SIZE) {
    return InvalidOid;
  }
  // Without the extension, anyone could own a schema of this name.
  if (!OidIsValid(get_table_am_oid("mpp", true))) return InvalidOid;
  const Oid argument_type = REGCLASSOID;
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid,
                         CStringGetDatum(get_func_name(function_oid)),
                         PointerGetDatum(buildoidvector(&argument_type, 1)),
                         ObjectIdGetDatum(get_namespace_oid("mpp", true)));
}

bool replace_size_functions(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), replace_size_functions, context, 0);
  }
  if (IsA(node, FuncExpr)) {
    auto* call = castNode(FuncExpr, node);
    if (const Oid replacement = find_replacement(call->funcid)) call->funcid = replacement;
  }
  return expression_tree_walker(node, replace_size_functions, context);
}

void inspect_query(ParseState* state, Query* query, JumbleState* jumble) {
  if (next_analyze_hook != nullptr) next_analyze_hook(state, query, jumble);
  if (state->p_sourcetext != nullptr && strcasestr(state->p_sourcetext, "_size") != nullptr) {
    replace_size_functions(reinterpret_cast<Node*>(query), nullptr);
  }
}

}  // namespace

void install_size_function_hook() {
  next_analyze_hook = std::exchange(post_parse_analyze_hook, inspect_query);
}

}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_relation_size);
Datum mpp_relation_size(FunctionCallInfo call) {
  return mpp::get_size(call, mpp::get_main_fork_size);
}

PG_FUNCTION_INFO_V1(mpp_table_size);
Datum mpp_table_size(FunctionCallInfo call) { return mpp::get_size(call, pg_table_size); }

PG_FUNCTION_INFO_V1(mpp_total_relation_size);
Datum mpp_total_relation_size(FunctionCallInfo call) {
  return mpp::get_size(call, pg_total_relation_size);
}

PG_FUNCTION_INFO_V1(mpp_get_node_sizes);
Datum mpp_get_node_sizes(FunctionCallInfo call) {
  InitMaterializedSRF(call, 0);
  const auto* result = reinterpret_cast<ReturnSetInfo*>(call->resultinfo);
  mpp::call_cpp([&] {
    const auto sizes = mpp::measure_on_nodes(DatumGetObjectId(call->args[0].value));
    for (size_t node_index = 0; node_index < sizes.size(); ++node_index) {
      const mpp::StorageSize& size = sizes[node_index];
      mpp::call_host([&] {
        const Datum values[] = {CStringGetTextDatum(mpp::get_data_nodes()[node_index].name.c_str()),
                                UInt64GetDatum(size.row_count), UInt64GetDatum(size.byte_count),
                                UInt64GetDatum(size.segment_count),
                                UInt64GetDatum(size.dead_row_count)};
        const bool nulls[std::size(values)] = {};
        tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
      });
    }
  });
  return 0;
}
}
