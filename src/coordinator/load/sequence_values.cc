#include "coordinator/load/sequence_values.h"

#include <algorithm>

#include "common/types.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sequence.h"
#include "access/xlog.h"
#include "catalog/pg_sequence.h"
#include "commands/sequence.h"
#include "storage/bufmgr.h"
#include "utils/rel.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Host code, as is the function below.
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

}  // namespace

void reserve_sequence_values(Oid sequence_oid, std::span<int64_t> values, bool checks_privilege) {
  // Each advance costs a WAL record, which nextval() writes once in this many calls.
  constexpr size_t kMinAdvanceCount = 32;
  if (values.empty()) return;
  call_host([&] {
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

}  // namespace mpp
