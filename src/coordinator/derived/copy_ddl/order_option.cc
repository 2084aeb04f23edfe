#include "coordinator/derived/copy_ddl/order_option.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/derived_catalog/copy_definition.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_type_d.h"
#include "storage/lmgr.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

namespace mpp {

void check_order_option(Oid index_oid) {
  const std::vector<StorageTableColumn> columns = define_copy(index_oid).storage.columns;
  const std::vector<std::string> names = read_copy_order(index_oid);
  for (const std::string& name : names) {
    const auto column = std::ranges::find(columns, name, &StorageTableColumn::name);
    if (column == columns.end()) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "column \"{}\" named in order_by is not a column of the copy", name);
    }
    if (std::ranges::count(names, name) > 1)
      throw_error(sqlstate::kInvalidParameterValue, "column \"{}\" appears twice in order_by",
                  name);
    if (get_engine_type(column->type_oid, -1).id == TypeId::kOpaque) {
      throw_error(sqlstate::kFeatureNotSupported,
                  "the data nodes cannot sort by column \"{}\" named in order_by", name);
    }
  }
}

// ALTER INDEX ... SET refuses a partitioned index.
void rename_order_column(Oid index_oid, const char* old_name, const char* new_name) {
  std::vector<std::string> names = read_copy_order(index_oid);
  const auto renamed = std::ranges::find(names, old_name);
  if (renamed == names.end()) return;
  *renamed = new_name;
  for (std::string& name : names)
    name = call_postgres([&] { return quote_identifier(name.c_str()); });
  const std::string option = "order_by=" + absl::StrJoin(names, ", ");
  const OpenRelation catalog(RelationRelationId, RowExclusiveLock);
  call_postgres([&] {
    LockRelationOid(index_oid, ShareUpdateExclusiveLock);
    Datum element = CStringGetTextDatum(option.c_str());
    const Datum options = PointerGetDatum(construct_array_builtin(&element, 1, TEXTOID));
    const int column = Anum_pg_class_reloptions;
    const bool is_null = false;
    HeapTuple tuple = SearchSysCacheLockedCopy1(RELOID, ObjectIdGetDatum(index_oid));
    CatalogTupleUpdate(
        catalog.get(), &tuple->t_self,
        heap_modify_tuple_by_cols(tuple, catalog->rd_att, 1, &column, &options, &is_null));
    UnlockTuple(catalog.get(), &tuple->t_self, InplaceUpdateTupleLock);
    CommandCounterIncrement();
  });
}

}  // namespace mpp
