#include "coordinator/derived_catalog/source_members.h"

#include <algorithm>

#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/table_descriptor.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/attmap.h"
#include "catalog/pg_inherits.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns the predicate of a sentence about `member`, or null.
const char* find_unsupported_property(Relation member) {
  const FormData_pg_class& entry = *member->rd_rel;
  if (entry.relpersistence == RELPERSISTENCE_TEMP) return "is temporary";
  if (entry.relpersistence == RELPERSISTENCE_UNLOGGED) return "is unlogged";
  if (entry.relkind == RELKIND_PARTITIONED_TABLE) return nullptr;
  if (entry.relkind == RELKIND_MATVIEW) return "is a materialized view";
  if (!is_distributed_table(member)) return "is not a distributed table";
  return has_damaged_file(member->rd_id) ? "has a damaged file" : nullptr;
}

SourceMember describe_member(Relation source, Relation member) {
  SourceMember result{member->rd_id, describe_table(member)->schema.storage_id};
  if (member == source) return result;
  const AttrMap* map =
      call_postgres([&] { return build_attrmap_by_name(member->rd_att, source->rd_att, false); });
  result.column_numbers.assign(map->attnums, map->attnums + map->maplen);
  return result;
}

// While a table is detached, its columns can be renamed or replaced without a rewrite.
bool has_replaced_column(const SourceMember& recorded, const SourceMember& current) {
  return std::ranges::mismatch(recorded.column_numbers, current.column_numbers,
                               [](ColumnNumber old_number, ColumnNumber new_number) {
                                 return new_number == old_number || new_number == InvalidAttrNumber;
                               })
             .in1 != recorded.column_numbers.end();
}

}  // namespace

bool try_lock_sources(const DerivedTable& table) {
  return call_postgres([&] {
    for (const DerivedSource& source : table.sources) {
      const List* member_oids = list_inheritors(source.table_oid);
      foreach_oid(member_oid, member_oids) {
        if (!ConditionalLockRelationOid(member_oid, AccessShareLock)) return false;
      }
    }
    return true;
  });
}

// Unlike the file's page, the descriptor is cached.
bool has_damaged_file(Oid table_oid) {
  const OpenRelation table(table_oid, NoLock);
  try {
    describe_table(table.get());
    return false;
  } catch (const PostgresError&) {
    throw;
  } catch (const Error& error) {
    if (error.get_info().sqlstate != sqlstate::kDataCorrupted) throw;
    return true;
  }
}

SourceInspection inspect_source(Oid table_oid) {
  const OpenRelation table(table_oid);
  const List* member_oids =
      call_postgres([&] { return find_all_inheritors(table_oid, AccessShareLock, nullptr); });
  if (list_length(member_oids) > 1 && table->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) {
    return {{table_oid},
            fmt::format("\"{}\" has inheritance children", RelationGetRelationName(table))};
  }
  DerivedSource source{table_oid};
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid, NoLock);
    if (const char* property = find_unsupported_property(member.get()))
      return {{table_oid}, fmt::format("\"{}\" {}", RelationGetRelationName(member), property)};
    if (member->rd_rel->relkind != RELKIND_PARTITIONED_TABLE)
      source.members.push_back(describe_member(table.get(), member.get()));
  }
  std::ranges::sort(source.members, {}, &SourceMember::table_oid);
  return {std::move(source)};
}

std::optional<std::string> find_missing_history(const DerivedSource& recorded,
                                                const DerivedSource& current,
                                                const DistributedSnapshot& base) {
  const auto get_name = [](Oid oid) { return call_postgres([&] { return get_rel_name(oid); }); };
  size_t remaining_count = 0;
  for (const SourceMember& member : current.members) {
    const auto old_members =
        std::ranges::equal_range(recorded.members, member.table_oid, {}, &SourceMember::table_oid);
    remaining_count += old_members.size();
    if (!old_members.empty() && old_members.front().storage_id != member.storage_id)
      return fmt::format("\"{}\" was truncated or rewritten", get_name(member.table_oid));
    if (!old_members.empty() && has_replaced_column(old_members.front(), member))
      return fmt::format("\"{}\" was attached with other columns", get_name(member.table_oid));
    if (old_members.empty() && base.is_finished(get_creator_gxid(member.storage_id)))
      return fmt::format("\"{}\" was attached", get_name(member.table_oid));
  }
  if (remaining_count == recorded.members.size()) return std::nullopt;
  return fmt::format("a partition of \"{}\" was detached or dropped", get_name(current.table_oid));
}

}  // namespace mpp
