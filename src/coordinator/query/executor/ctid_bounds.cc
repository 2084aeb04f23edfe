#include "coordinator/query/executor/ctid_bounds.h"

#include "coordinator/catalog/table_size.h"
#include "coordinator/query/binder/constant_folder.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

// No row has a higher offset; see make_item_pointer().
constexpr OffsetNumber kMaxRowOffset = 1 << 15;

// Returns the first block that the range excludes, unless `bound` may be the ctid of a row.
std::optional<uint64_t> find_end_block(const ItemPointerData& bound, bool is_inclusive) {
  const uint64_t block = ItemPointerGetBlockNumberNoCheck(&bound);
  const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(&bound);
  if (offset == 0 || (offset == FirstOffsetNumber && !is_inclusive)) return block;
  return offset > kMaxRowOffset ? std::optional(block + 1) : std::nullopt;
}

void check_comparison(ScanState& scan, const OpExpr& comparison) {
  const Oid function_oid = comparison.opfuncid;
  const bool is_bound_first = function_oid == F_TIDGT || function_oid == F_TIDGE;
  if (!is_bound_first && function_oid != F_TIDLT && function_oid != F_TIDLE) return;
  const auto* column = as<Var>(list_nth(comparison.args, is_bound_first ? 1 : 0));
  Node* bound = as_node(list_nth(comparison.args, is_bound_first ? 0 : 1));
  if (!IsA(column, Var) || column->varattno != SelfItemPointerAttributeNumber) return;
  const MemoryContextScope scope(scan.ps.ps_ExprContext->ecxt_per_tuple_memory);
  const auto* value = as<Const>(ConstantFolder(&scan.ps).fold_row_expression(bound));
  if (!IsA(value, Const) || value->constisnull) return;
  const std::optional<uint64_t> end_block = find_end_block(
      *DatumGetItemPointer(value->constvalue), function_oid == F_TIDLE || function_oid == F_TIDGE);
  // Such a bound has come from another row.
  if (ItemPointerGetOffsetNumberNoCheck(DatumGetItemPointer(value->constvalue)) ==
          FirstOffsetNumber &&
      has_descendant(bound, [](Node* node, Index) {
        return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXEC;
      })) {
    return;
  }
  // Clients write an open end as the highest signed or unsigned block number.
  if (!end_block || *end_block >= INT32_MAX) return;
  const TableSize size = measure_table(scan.ss_currentRelation);
  if (size.row_count == 0 || *end_block < size.byte_count / BLCKSZ) return;
  throw Error(sqlstate::kFeatureNotSupported,
              fmt::format("cannot end a ctid range of distributed table \"{}\" at block {}",
                          RelationGetRelationName(scan.ss_currentRelation), *end_block),
              "The table has rows whose block numbers are beyond its size.",
              "Omit the upper bound of the last range, or use ranges of a key.");
}

}  // namespace

void check_ctid_bounds(ScanState& scan) {
  if (scan.ps.plan->qual == NIL) return;
  visit_descendants(scan.ps.plan->qual, [&](Node* node, Index) {
    if (IsA(node, OpExpr)) check_comparison(scan, *as<OpExpr>(node));
  });
}

}  // namespace mpp
