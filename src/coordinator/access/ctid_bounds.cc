// mpp.check_ctid_bound. A heap's block has at most 291 rows, so a client may end a block at that
// offset, or enumerate the offsets up to it. Either would miss the rows of a distributed table.

#include <span>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_type_d.h"
#include "utils/array.h"
}

namespace mpp {
namespace {

// The rows in a heap's block if each has a value. A lower offset is unlikely to end a block.
constexpr OffsetNumber kMaxHeapRowOffset =
    (BLCKSZ - SizeOfPageHeaderData) / (MAXALIGN(SizeofHeapTupleHeader + 2) + sizeof(ItemIdData));

// The rest is C-style code.
bool is_heap_bound(const ItemPointerData& tid) {
  const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(&tid);
  // Clients write an open end as the highest signed or unsigned block number.
  return offset > kMaxHeapRowOffset && offset < kFirstRowOffset &&
         ItemPointerGetBlockNumberNoCheck(&tid) < INT32_MAX;
}

[[noreturn]] void report_bound(const ItemPointerData& bound) {
  ereport(
      ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
      errmsg("cannot compare the ctid of a distributed table with (%u,%u)",
             ItemPointerGetBlockNumberNoCheck(&bound), ItemPointerGetOffsetNumberNoCheck(&bound)),
      errdetail("The offsets of its rows are above %u.", kFirstRowOffset - 1),
      errhint("End a range of blocks before offset 0 of the next block, or at offset 65535."));
  pg_unreachable();
}

// Returns the tid of an argument, or the elements of its array other than NULL.
std::span<const Datum> read_tids(FunctionCallInfo call, int index) {
  if (call->args[index].isnull) return {};
  const Oid type_oid = get_fn_expr_argtype(call->flinfo, index);
  if (type_oid == TIDOID) return {&call->args[index].value, 1};
  if (type_oid != TIDARRAYOID) return {};
  Datum* elements = nullptr;
  bool* nulls = nullptr;
  int count = 0;
  deconstruct_array_builtin(DatumGetArrayTypeP(call->args[index].value), TIDOID, &elements, &nulls,
                            &count);
  size_t tid_count = 0;
  for (int position = 0; position < count; ++position) {
    if (!nulls[position]) elements[tid_count++] = elements[position];
  }
  return {elements, tid_count};
}

// A bound can miss only the rows of its own block.
void check_bounds_for_rows(std::span<const Datum> bounds, std::span<const Datum> rows) {
  for (const Datum bound_value : bounds) {
    const ItemPointerData& bound = *DatumGetItemPointer(bound_value);
    if (!is_heap_bound(bound)) continue;
    for (const Datum row_value : rows) {
      const ItemPointerData& row = *DatumGetItemPointer(row_value);
      if (ItemPointerGetOffsetNumberNoCheck(&row) >= kFirstRowOffset &&
          ItemPointerGetBlockNumberNoCheck(&row) == ItemPointerGetBlockNumberNoCheck(&bound)) {
        report_bound(bound);
      }
    }
  }
}

void check_arguments(FunctionCallInfo call) {
  const std::span<const Datum> tids = read_tids(call, 0);
  if (call->nargs == 2) {
    const std::span<const Datum> other_tids = read_tids(call, 1);
    check_bounds_for_rows(tids, other_tids);
    check_bounds_for_rows(other_tids, tids);
    return;
  }
  for (const Datum tid : tids) {
    if (is_heap_bound(*DatumGetItemPointer(tid))) report_bound(*DatumGetItemPointer(tid));
  }
}

}  // namespace
}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_check_ctid_bound);
Datum mpp_check_ctid_bound(FunctionCallInfo call) {
  mpp::check_arguments(call);
  call->isnull = call->args[0].isnull;
  return call->args[0].value;
}
}
