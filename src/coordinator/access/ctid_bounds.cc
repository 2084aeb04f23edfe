// mpp.check_ctid_bound. A client may read a heap table in ranges of blocks, up to its size. The
// ctids of a distributed table are not within its size, so a last range that has an end would miss
// rows.

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "coordinator/catalog/reported_sizes.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_type_d.h"
#include "utils/array.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// See make_item_pointer(). A shard's first block is a multiple of kShardBlockCount.
constexpr OffsetNumber kMaxRowOffset = 1 << 15;
constexpr uint64_t kShardBlockCount = 1 << 18;

struct TableEnd {
  Oid table_oid;
  // The lowest size that the client may have read.
  uint64_t block_count;
};

// Returns the non-null elements of an array, or else the value itself. C-style code.
std::span<const Datum> list_elements(const Datum& value, Oid& type_oid) {
  const Oid element_type_oid = get_base_element_type(type_oid);
  type_oid = getBaseType(element_type_oid != InvalidOid ? element_type_oid : type_oid);
  if (element_type_oid == InvalidOid) return {&value, 1};
  ArrayType* array = DatumGetArrayTypeP(value);
  Datum* elements = palloc_array(Datum, ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array)) + 1);
  ArrayIterator iterator = array_create_iterator(array, 0, nullptr);
  size_t count = 0;
  for (bool is_null = false; array_iterate(iterator, &elements[count], &is_null);)
    count += is_null ? 0 : 1;
  return {elements, count};
}

// Returns whether the table has, or until the next cleanup had, a row with this ctid.
bool has_row_version(Oid table_oid, const ItemPointerData& ctid) {
  const OpenRelation relation(table_oid);
  const int64_t locator = get_row_locator(ctid);
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  const std::span<const Shard> shards = get_table_shards(*map, *describe_table(relation.get()));
  if (std::ranges::find(shards, get_locator_shard(locator), &Shard::id) == shards.end() ||
      !call_postgres([&] { return can_read_all_rows(table_oid); })) {
    return false;
  }
  const RowResult row = get_row_cache(relation.get()).read_last_version(locator);
  return row.status != RowStatus::kDeleted || row.origin != kInvalidRowId;
}

// The state of one call site during one execution.
class BoundCheck {
 public:
  explicit BoundCheck(Datum table_oids) {
    Oid type_oid = REGCLASSARRAYOID;
    for (const Datum table_oid :
         call_postgres([&] { return list_elements(table_oids, type_oid); })) {
      const OpenRelation relation(DatumGetObjectId(table_oid));
      if (!is_distributed_table(relation.get())) continue;
      const TableSize size = measure_table(relation.get());
      if (size.row_count == 0 && !may_have_own_changes(relation.get())) continue;
      tables_.push_back({relation->rd_id, find_known_byte_count(relation.get(), size) / BLCKSZ});
    }
    std::ranges::sort(tables_, {}, &TableEnd::block_count);
  }

  void check_ctid(const ItemPointerData& bound, bool is_inclusive) {
    const uint64_t block = ItemPointerGetBlockNumberNoCheck(&bound);
    const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(&bound);
    const bool starts_block = offset == 0 || (offset == FirstOffsetNumber && !is_inclusive);
    const uint64_t end_block = starts_block ? block : block + 1;
    if (!is_last_block(static_cast<double>(end_block))) return;
    if (offset != 0 && offset <= kMaxRowOffset &&
        is_row_ctid(bound, starts_block || (is_inclusive && offset == MaxHeapTuplesPerPage)))
      return;
    throw_range_error(static_cast<double>(end_block));
  }

  void check_block(double bound, bool is_inclusive) const {
    const double end_block = is_inclusive ? std::floor(bound) + 1 : std::ceil(bound);
    if (is_last_block(end_block)) throw_range_error(end_block);
  }

 private:
  // Clients write an open end as the highest signed or unsigned block number.
  [[nodiscard]] bool is_last_block(double end_block) const {
    return !tables_.empty() && end_block > 0 && end_block < INT32_MAX &&
           end_block >= static_cast<double>(tables_.front().block_count);
  }

  // A range may end at a row, such as the last one of a batch. The first shard's blocks are those
  // of a heap table, so a row there does not justify the offset of a heap block's start or end.
  bool is_row_ctid(const ItemPointerData& bound, bool has_heap_offset) {
    const uint64_t block = ItemPointerGetBlockNumberNoCheck(&bound);
    if (has_heap_offset && block < kShardBlockCount) return false;
    // No walk up to the size ends this late, and the row may have been removed.
    if (!has_heap_offset && block >= std::max(kShardBlockCount, 2 * tables_.back().block_count))
      return true;
    const int64_t locator = get_row_locator(bound);
    if (row_locators_.contains(locator)) return true;
    const bool is_row = std::ranges::any_of(
        tables_, [&](const TableEnd& table) { return has_row_version(table.table_oid, bound); });
    if (is_row) row_locators_.insert(locator);
    return is_row;
  }

  [[noreturn]] void throw_range_error(double end_block) const {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("cannot end a ctid range of distributed table \"{}\" at block {}",
                            RelationGetRelationName(OpenRelation(tables_.front().table_oid).get()),
                            end_block),
                "The table has rows whose block numbers are beyond its size.",
                "Omit the upper bound of the last range, or use ranges of a key.");
  }

  // Sorted by size, and without empty tables.
  std::vector<TableEnd> tables_;
  absl::flat_hash_set<int64_t> row_locators_;
};

// C-style code.
double convert_to_double(Datum number, Oid type_oid) {
  Oid function_oid = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type_oid, &function_oid, &is_varlena);
  return strtod(OidOutputFunctionCall(function_oid, number), nullptr);
}

void check_bounds(FunctionCallInfo call) {
  FmgrInfo& function = *call->flinfo;
  if (function.fn_extra == nullptr)
    function.fn_extra = make_in_context<BoundCheck>(function.fn_mcxt, call->args[2].value);
  auto& check = *static_cast<BoundCheck*>(function.fn_extra);
  const bool is_inclusive = DatumGetBool(call->args[1].value);
  Oid type_oid = get_fn_expr_argtype(&function, 0);
  for (const Datum bound :
       call_postgres([&] { return list_elements(call->args[0].value, type_oid); })) {
    if (type_oid == TIDOID) {
      check.check_ctid(*DatumGetItemPointer(bound), is_inclusive);
    } else {
      check.check_block(call_postgres([&] { return convert_to_double(bound, type_oid); }),
                        is_inclusive);
    }
  }
}

}  // namespace
}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_check_ctid_bound);
Datum mpp_check_ctid_bound(FunctionCallInfo call) {
  mpp::call_cpp([&] { mpp::check_bounds(call); });
  return call->args[0].value;
}
}
