#include "coordinator/query/executor/setting_reads.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "coordinator/query/setting_set.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns whether `sublink` is an EXISTS that is correlated only by equalities. PostgreSQL may then
// run it once, and keep its rows in a hash table. C-style code.
bool is_hashable_exists(const SubLink& sublink) {
  if (sublink.subLinkType != EXISTS_SUBLINK) return false;
  Query* query = copy_node(as<Query>(sublink.subselect));
  if (query->hasAggs || query->havingQual != nullptr || query->limitOffset != nullptr) return false;
  List* conjuncts = make_ands_implicit(as<Expr>(query->jointree->quals));
  foreach_ptr(OpExpr, conjunct, conjuncts) {
    if (!IsA(conjunct, OpExpr) || list_length(conjunct->args) != 2) continue;
    Node* inner = as_node(linitial(conjunct->args));
    Node* outer = as_node(lsecond(conjunct->args));
    if (!op_hashjoinable(conjunct->opno, exprType(inner))) continue;
    if (contain_vars_of_level(inner, 1)) std::swap(inner, outer);
    if (!contain_vars_of_level(inner, 1) && !contain_vars_of_level(outer, 0)) {
      conjuncts = foreach_delete_current(conjuncts, conjunct);
    }
  }
  query->jointree->quals = as_node(conjuncts);
  return !call_cpp([&] { return is_correlated(as_node(query)); });
}

class ReadSearch {
 public:
  explicit ReadSearch(Query* query) : queries_{query} {}

  void add_reads(Node* node, bool is_cached) {
    call_postgres(check_stack_depth);
    // Its references decide when it runs.
    if (IsA(node, CommonTableExpr)) return;
    if (const auto* sublink = as<SubLink>(node); IsA(node, SubLink)) {
      if (sublink->testexpr != nullptr) add_reads(sublink->testexpr, is_cached);
      if (!is_correlated(sublink->subselect)) return add_reads(sublink->subselect, true);
      if (call_postgres([&] { return is_hashable_exists(*sublink); })) return;
      return add_reads(sublink->subselect, is_cached);
    }
    if (IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_CTE) {
      return add_cte_reads(*as<RangeTblEntry>(node), is_cached);
    }
    SettingSet settings;
    settings.add_node_reads(node);
    (is_cached ? reads_.is_in_cached_subquery : reads_.is_in_each_row) |= !settings.is_empty();
    if (IsA(node, Query)) queries_.push_back(as<Query>(node));
    has_child(node, [&](Node* child) {
      add_reads(child, is_cached);
      return false;
    });
    if (IsA(node, Query)) queries_.pop_back();
  }

  [[nodiscard]] SettingReads get_reads() const { return reads_; }

 private:
  void add_cte_reads(const RangeTblEntry& entry, bool is_cached) {
    if (entry.ctelevelsup >= queries_.size()) return;
    const std::vector<Query*> reader_queries = queries_;
    queries_.resize(queries_.size() - entry.ctelevelsup);
    foreach_node(CommonTableExpr, cte, queries_.back()->cteList) {
      if (std::string_view(cte->ctename) != entry.ctename) continue;
      is_cached |= (cte->cterecursive || cte->ctematerialized == CTEMaterializeAlways ||
                    (cte->ctematerialized == CTEMaterializeDefault && cte->cterefcount > 1)) &&
                   !is_correlated(cte->ctequery);
      if (visited_ctes_.emplace(cte, is_cached).second) add_reads(cte->ctequery, is_cached);
    }
    queries_ = reader_queries;
  }

  // Those that enclose the visited node, the innermost last.
  std::vector<Query*> queries_;
  absl::flat_hash_set<std::pair<const CommonTableExpr*, bool>> visited_ctes_;
  SettingReads reads_;
};

}  // namespace

SettingReads find_setting_reads(Node* expression, Query* query) {
  ReadSearch search(query);
  search.add_reads(expression, false);
  return search.get_reads();
}

bool is_correlated(Node* node) {
  return has_descendant(node, [](Node* part, Index depth) {
    return IsA(part, Var) && as<Var>(part)->varlevelsup >= depth;
  });
}

}  // namespace mpp
