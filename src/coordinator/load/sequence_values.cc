#include "coordinator/load/sequence_values.h"

#include <algorithm>

#include "common/types.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sequence.h"
#include "access/xlog.h"
#include "catalog/pg_sequence.h"
#include "commands/sequence.h"
#include "storage/bufmgr.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// C-style code, as is the function below.
FormData_pg_sequence read_definition(Oid sequence_oid) {
  HeapTuple tuple = SearchSysCache1(SEQRELID, ObjectIdGetDatum(sequence_oid));
  if (!HeapTupleIsValid(tuple)) elog(ERROR, "cache lookup failed for sequence %u", sequence_oid);
  const FormData_pg_sequence definition = *reinterpret_cast<Form_pg_sequence>(GETSTRUCT(tuple));
  ReleaseSysCache(tuple);
  return definition;
}

// Advances the sequence without passing its limit, and returns how many of `values` it has set.
// Writes no WAL: clearing log_cnt makes the next nextval() log a position beyond these values, so
// the caller must call that before it uses them.
size_t advance_sequence(const FormData_pg_sequence& definition, std::span<int64_t> values) {
  Relation relation = sequence_open(definition.seqrelid, RowExclusiveLock);
  const Buffer buffer = ReadBuffer(relation, 0);
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  Page page = BufferGetPage(buffer);
  Item header = PageGetItem(page, PageGetItemId(page, FirstOffsetNumber));
  auto* state = reinterpret_cast<Form_pg_sequence_data>(
      header + reinterpret_cast<HeapTupleHeader>(header)->t_hoff);
  const int64_t increment = definition.seqincrement;
  int64_t value = state->last_value;
  size_t value_count = 0;
  // As in nextval(), the first change after a checkpoint must be logged, against a torn page.
  if (state->is_called && (!RelationNeedsWAL(relation) || PageGetLSN(page) > GetRedoRecPtr())) {
    const Int128 limit = increment > 0 ? definition.seqmax : definition.seqmin;
    value_count = std::clamp<Int128>((limit - value) / increment, 0, values.size());
    state->last_value = static_cast<int64_t>(value + Int128{increment} * value_count);
    state->log_cnt = 0;
    MarkBufferDirty(buffer);
  }
  UnlockReleaseBuffer(buffer);
  sequence_close(relation, NoLock);
  for (int64_t& each : values.first(value_count)) each = value += increment;
  return value_count;
}

void reserve_sequence_values(Oid sequence_oid, std::span<int64_t> values, bool checks_privilege) {
  // Each advance costs a WAL record, which nextval() writes once in this many calls.
  constexpr size_t kMinAdvanceCount = 32;
  if (values.empty()) return;
  call_postgres([&] {
    // This call also locks the definition.
    values[0] = nextval_internal(sequence_oid, checks_privilege);
    const FormData_pg_sequence definition = read_definition(sequence_oid);
    for (size_t index = 1; index < values.size(); ++index) {
      if (definition.seqcache == 1 && values.size() - index > kMinAdvanceCount) {
        index += advance_sequence(definition, values.subspan(index, values.size() - index - 1));
      }
      values[index] = nextval_internal(sequence_oid, false);
    }
  });
}

// C-style code.
bool fits_type(Oid sequence_oid, TypeId type_id) {
  HeapTuple tuple = SearchSysCache1(SEQRELID, ObjectIdGetDatum(sequence_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* sequence = reinterpret_cast<Form_pg_sequence>(GETSTRUCT(tuple));
  const int64_t limit = type_id == TypeId::kInt16   ? INT16_MAX
                        : type_id == TypeId::kInt32 ? INT32_MAX
                                                    : INT64_MAX;
  const bool result = sequence->seqmax <= limit && sequence->seqmin >= -limit - 1;
  ReleaseSysCache(tuple);
  return result;
}

}  // namespace

std::optional<SequenceDefault> match_sequence_default(Expr* expression, TypeId type_id) {
  if (IsA(expression, NextValueExpr)) {
    return SequenceDefault{castNode(NextValueExpr, expression)->seqid, false, type_id};
  }
  // Returns the argument if `node` calls the function, else null.
  const auto match_call = [](Expr* node, Oid function_oid) {
    return IsA(node, FuncExpr) && castNode(FuncExpr, node)->funcid == function_oid
               ? static_cast<Expr*>(linitial(castNode(FuncExpr, node)->args))
               : nullptr;
  };
  for (const Oid cast_oid : {F_INT2_INT8, F_INT4_INT8}) {
    if (Expr* argument = match_call(expression, cast_oid)) expression = argument;
  }
  Expr* name = match_call(expression, F_NEXTVAL);
  if (name == nullptr || !IsA(name, Const) || castNode(Const, name)->constisnull) return {};
  const Oid sequence_oid = DatumGetObjectId(castNode(Const, name)->constvalue);
  // The lock keeps the limits of the sequence from changing.
  const OpenRelation lock(sequence_oid, RowExclusiveLock);
  if (!is_integer(type_id) || !call_postgres([&] { return fits_type(sequence_oid, type_id); })) {
    return {};
  }
  return SequenceDefault{sequence_oid, true, type_id};
}

Vector generate_values(const SequenceDefault& sequence, uint32_t row_count) {
  Vector values = make_flat_vector(sequence.type_id, row_count);
  reserve_sequence_values(sequence.sequence_oid, {values.get_values<int64_t>(), row_count},
                          sequence.checks_privilege);
  return values;
}

}  // namespace mpp
