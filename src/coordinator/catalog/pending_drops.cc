#include "coordinator/catalog/pending_drops.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/log.h"
#include "common/small_file.h"
#include "coordinator/catalog/database_catalog.h"
#include "coordinator/catalog/storage_file.h"
#include "postgres/error_boundary.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_namespace_d.h"
#include "commands/seclabel.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

namespace fs = std::filesystem;

// Has one file per database, which is named by its OID.
constexpr char kDatabaseDirectory[] = "mpp_dropped_databases";
constexpr char kDeferredProvider[] = "mpp_deferred_storages";

std::string format_ids(const std::vector<StorageId>& storage_ids) {
  return absl::StrJoin(storage_ids, ",");
}

std::vector<StorageId> parse_ids(std::string_view text) {
  std::vector<StorageId> storage_ids;
  for (const std::string_view id : absl::StrSplit(text, ',', absl::SkipEmpty()))
    storage_ids.push_back(std::stoull(std::string(id)));
  return storage_ids;
}

void remove_files_of_dropped_databases() {
  for (const fs::directory_entry& entry : fs::directory_iterator(kDatabaseDirectory)) {
    const auto database_oid = static_cast<Oid>(std::stoul(entry.path().filename()));
    if (!call_postgres([&] { return SearchSysCacheExists1(DATABASEOID, database_oid); }))
      fs::remove(entry.path());
  }
}

void write_deferred_storages(Oid schema_oid, const char* text) {
  const ObjectAddress schema{NamespaceRelationId, schema_oid, 0};
  call_postgres([&] {
    SetSecurityLabel(&schema, kDeferredProvider, text);
    CommandCounterIncrement();
  });
}

// A crash removes the files of temporary tables, so only the catalog names their storages. A
// database whose catalog is damaged must still be dropped.
std::vector<StorageId> list_temporary_storages(Oid database_oid) {
  std::vector<SchemaLabel> labels;
  try {
    run_in_subtransaction([&] { labels = read_schema_labels(database_oid); });
  } catch (const Error& error) {
    if (error.get_info().sqlstate == sqlstate::kQueryCanceled) throw;
    write_log(fmt::format("could not list the temporary tables of database {}: {}", database_oid,
                          error.get_info().message));
  }
  std::vector<StorageId> storage_ids;
  for (const auto& [provider, text] : labels) {
    if (provider == kDeferredProvider || provider.starts_with(kTemporaryStorageProvider))
      std::ranges::copy(parse_ids(text), std::back_inserter(storage_ids));
  }
  return storage_ids;
}

}  // namespace

std::vector<StorageId> record_database_storages(Oid database_oid,
                                                std::vector<StorageId> storage_ids) {
  fs::create_directory(kDatabaseDirectory);
  remove_files_of_dropped_databases();
  const fs::path path = fs::path(kDatabaseDirectory) / std::to_string(database_oid);
  std::ranges::copy(parse_ids(read_small_file(path).value_or("")), std::back_inserter(storage_ids));
  std::ranges::copy(list_temporary_storages(database_oid), std::back_inserter(storage_ids));
  std::ranges::sort(storage_ids);
  storage_ids.erase(std::ranges::unique(storage_ids).begin(), storage_ids.end());
  if (!storage_ids.empty()) write_small_file(path, format_ids(storage_ids));
  return storage_ids;
}

void defer_temporary_storage(Oid schema_oid, StorageId storage_id) {
  std::vector<StorageId> storage_ids = take_deferred_storages(schema_oid);
  storage_ids.push_back(storage_id);
  write_deferred_storages(schema_oid, format_ids(storage_ids).c_str());
}

std::vector<StorageId> take_deferred_storages(Oid schema_oid) {
  const ObjectAddress schema{NamespaceRelationId, schema_oid, 0};
  const char* text = call_postgres([&] { return GetSecurityLabel(&schema, kDeferredProvider); });
  if (text == nullptr) return {};
  write_deferred_storages(schema_oid, nullptr);
  return parse_ids(text);
}

}  // namespace mpp
