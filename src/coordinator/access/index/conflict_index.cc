#include "coordinator/access/index/conflict_index.h"

#include <algorithm>

#include "coordinator/query/session_memory.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/multirangetypes.h"
}

namespace mpp {
namespace {

// A node of std::set, with its allocation overhead.
constexpr size_t kEntryBytes = 64;

}  // namespace

Expr* get_index_key_expression(Relation index, int position, List* expressions) {
  const int16* numbers = index->rd_index->indkey.values;
  if (numbers[position] == InvalidAttrNumber) {
    const auto expression_index = std::count(numbers, numbers + position, InvalidAttrNumber);
    return static_cast<Expr*>(list_nth(expressions, static_cast<int>(expression_index)));
  }
  Oid type_oid = InvalidOid;
  int32 modifier = -1;
  Oid collation_oid = InvalidOid;
  get_atttypetypmodcoll(index->rd_index->indrelid, numbers[position], &type_oid, &modifier,
                        &collation_oid);
  return &makeVar(1, numbers[position], type_oid, modifier, collation_oid, 0)->xpr;
}

ConflictIndex::ConflictIndex(Relation index, ConflictRule rule,
                             const absl::flat_hash_set<int64_t>& removed_locators)
    : rule_(std::move(rule)),
      removed_locators_(removed_locators),
      are_nulls_distinct_(!index->rd_index->indnullsnotdistinct),
      name_(RelationGetRelationName(index)),
      memory_(make_memory_context(TopTransactionContext)),
      lengths_and_by_value_(index->rd_index->indnkeyatts) {
  const MemoryContextScope scope(memory_);
  call_postgres([&] {
    for (int position = 0; position < index->rd_index->indnkeyatts; ++position) {
      Expr* key = get_index_key_expression(index, position, RelationGetIndexExpressions(index));
      const Oid type_oid = getBaseType(exprType(reinterpret_cast<Node*>(key)));
      auto& [length, is_by_value] = lengths_and_by_value_[position];
      get_typlenbyval(type_oid, &length, &is_by_value);
      if (position != rule_.period_position) continue;
      range_type_ =
          lookup_type_cache(rule_.is_period_multirange ? get_multirange_range(type_oid) : type_oid,
                            TYPECACHE_RANGE_INFO);
    }
    comparators_ = palloc0_array(SortSupportData, rule_.equalities.size());
    SortSupport comparator = comparators_;
    for (const ConflictRule::Equality& equality : rule_.equalities) {
      comparator->ssup_cxt = memory_;
      comparator->ssup_collation = index->rd_indcollation[equality.position];
      PrepareSortSupportFromOrderingOp(equality.less_operator, comparator++);
    }
  });
}

ConflictIndex::~ConflictIndex() { MemoryContextDelete(memory_); }

bool ConflictIndex::EntryOrder::operator()(const Entry& left, const Entry& right) const {
  return call_postgres([&] {
    SortSupport comparator = index->comparators_;
    for (const ConflictRule::Equality& equality : index->rule_.equalities) {
      const int position = equality.position;
      const int order = ApplySortComparator(left.row->values[position], left.row->nulls[position],
                                            right.row->values[position], right.row->nulls[position],
                                            comparator++);
      if (order != 0) return order < 0;
    }
    return left.range != nullptr &&
           range_before_internal(index->range_type_, left.range, right.range);
  });
}

bool ConflictIndex::can_conflict(const IndexRow& row) const {
  return !are_nulls_distinct_ ||
         std::count(row.nulls, row.nulls + lengths_and_by_value_.size(), true) == 0;
}

std::vector<ConflictIndex::Entry> ConflictIndex::list_entries(const IndexRow& row) const {
  if (!rule_.period_position) return {{&row}};
  const Datum period = row.values[*rule_.period_position];
  RangeType* range = nullptr;
  RangeType** ranges = &range;
  int32 range_count = 0;
  call_postgres([&] {
    if (rule_.is_period_multirange) {
      multirange_deserialize(range_type_, DatumGetMultirangeTypeP(period), &range_count, &ranges);
    } else {
      range = DatumGetRangeTypeP(period);
      range_count = RangeIsEmpty(range) ? 0 : 1;
    }
  });
  std::vector<Entry> entries(range_count);
  for (int32 index = 0; index < range_count; ++index) entries[index] = {&row, ranges[index]};
  return entries;
}

const IndexRow* ConflictIndex::find_conflict(const IndexRow& row) {
  for (const Entry& entry : list_entries(row)) {
    auto other = entries_.lower_bound(entry);
    while (other != entries_.end() && !entries_.key_comp()(entry, *other)) {
      if (!removed_locators_.contains(other->row->locator)) return other->row;
      other = entries_.erase(other);
    }
  }
  return nullptr;
}

bool ConflictIndex::are_keys_equal(const IndexRow& left, const IndexRow& right) const {
  const EntryOrder is_less{this};
  const auto has_same_range = [&](const Entry& first, const Entry& second) {
    return first.range == nullptr ||
           call_postgres([&] { return range_eq_internal(range_type_, first.range, second.range); });
  };
  return !is_less({&left}, {&right}) && !is_less({&right}, {&left}) &&
         std::ranges::equal(list_entries(left), list_entries(right), has_same_range);
}

IndexRow& ConflictIndex::copy_row(const IndexRow& row) {
  const size_t limit_bytes = get_session_memory_budget().get_limit_bytes();
  if (MemoryContextMemAllocated(memory_, false) + entries_.size() * kEntryBytes > limit_bytes) {
    throw Error(sqlstate::kOutOfMemory,
                fmt::format("the keys of index \"{}\" exceed half of mpp.memory_limit ({} MB)",
                            name_, limit_bytes >> 20),
                "",
                "Raise mpp.memory_limit, or keep the table on the coordinator with USING heap.");
  }
  const MemoryContextScope scope(memory_);
  return *call_postgres([&] {
    const size_t column_count = lengths_and_by_value_.size();
    IndexRow* copy = palloc_object(IndexRow);
    *copy = {row.locator, palloc0_array(Datum, column_count), palloc_array(bool, column_count)};
    for (size_t position = 0; position < column_count; ++position) {
      copy->nulls[position] = row.nulls[position];
      if (row.nulls[position]) continue;
      const auto [length, is_by_value] = lengths_and_by_value_[position];
      copy->values[position] = length == -1
                                   ? PointerGetDatum(PG_DETOAST_DATUM_COPY(row.values[position]))
                                   : datumCopy(row.values[position], is_by_value, length);
    }
    return copy;
  });
}

IndexRow& ConflictIndex::add_row(const IndexRow& row) {
  IndexRow& copy = copy_row(row);
  std::vector<Entry> entries;
  {
    const MemoryContextScope scope(memory_);
    entries = list_entries(copy);
  }
  entries_.insert(entries.begin(), entries.end());
  return copy;
}

void ConflictIndex::mark_group(const IndexRow& row) { marked_groups_.insert({&copy_row(row)}); }

bool ConflictIndex::is_group_marked(const IndexRow& row) const {
  return marked_groups_.contains({&row});
}

}  // namespace mpp
