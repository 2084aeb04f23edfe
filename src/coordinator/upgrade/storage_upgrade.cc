// The SQL functions through which mppctl tells the data nodes how their tables of format version 1
// are distributed. That version stored this only in the catalogs of the coordinator's databases.

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/control_state.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/table.h"
#include "varatt.h"
}

namespace mpp {
namespace {

Datum describe_storage(Relation relation) {
  if (!is_distributed_table(relation)) {
    throw_error(sqlstate::kInvalidParameterValue, "\"{}\" is not a distributed table",
                RelationGetRelationName(relation));
  }
  const auto table = describe_table(relation);
  const std::string bytes = serialize(
      StorageDistribution{table->schema.storage_id, table->placement == Placement::kReplicated,
                          table->schema.distribution_columns});
  return call_postgres([&] { return make_varlena(bytes); });
}

void upgrade_storages(std::string_view descriptions) {
  UpgradeStorages request;
  for (ByteReader reader(descriptions); !reader.get_remaining_bytes().empty();) {
    request.storages.push_back(reader.read<StorageDistribution>());
  }
  std::vector<PendingReply> replies;
  for (NodeIndex index = 0; index < get_node_count(); ++index) replies.emplace_back(index, request);
  for (PendingReply& reply : replies) reply.await_body();
  ControlState& state = get_control_state();
  state.are_storages_upgraded = true;
  notify_shard_controller([&] { return !state.summary.read_value().is_upgrade_pending; });
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_describe_storage);
Datum mpp_describe_storage(PG_FUNCTION_ARGS) {
  Relation relation = table_open(PG_GETARG_OID(0), AccessShareLock);
  const Datum description = mpp::call_cpp([&] { return mpp::describe_storage(relation); });
  table_close(relation, AccessShareLock);
  return description;
}

PG_FUNCTION_INFO_V1(mpp_upgrade_storages);
Datum mpp_upgrade_storages(PG_FUNCTION_ARGS) {
  bytea* descriptions = PG_GETARG_BYTEA_PP(0);
  mpp::call_cpp(
      [&] { mpp::upgrade_storages({VARDATA_ANY(descriptions), VARSIZE_ANY_EXHDR(descriptions)}); });
  PG_RETURN_VOID();
}
}
