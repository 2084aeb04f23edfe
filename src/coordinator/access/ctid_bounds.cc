// mpp.check_ctid_bound. A heap's block has at most 291 rows, so a client may end a block at that
// offset, or enumerate the offsets up to it. Either would miss the rows of a distributed table.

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

// C-style code.
void check_bound(Datum value) {
  const BlockNumber block = ItemPointerGetBlockNumberNoCheck(DatumGetItemPointer(value));
  const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(DatumGetItemPointer(value));
  // Clients write an open end as the highest signed or unsigned block number.
  if (offset <= kMaxHeapRowOffset || offset >= kFirstRowOffset || block >= INT32_MAX) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("cannot compare the ctid of a distributed table with (%u,%u)", block, offset),
          errdetail("The offsets of its rows are above %u.", kFirstRowOffset - 1),
          errhint("End a range of blocks before offset 0 of the next block, or at offset 65535."));
}

}  // namespace
}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_check_ctid_bound);
Datum mpp_check_ctid_bound(FunctionCallInfo call) {
  const Datum bound = call->args[0].value;
  const Oid type_oid = get_fn_expr_argtype(call->flinfo, 0);
  if (type_oid == TIDOID) mpp::check_bound(bound);
  if (type_oid != TIDARRAYOID) return bound;
  ArrayType* array = DatumGetArrayTypeP(bound);
  ArrayIterator iterator = array_create_iterator(array, 0, nullptr);
  Datum element = 0;
  for (bool is_null = false; array_iterate(iterator, &element, &is_null);) {
    if (!is_null) mpp::check_bound(element);
  }
  return PointerGetDatum(array);
}
}
