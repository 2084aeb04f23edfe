#include "coordinator/ddl/concurrent_refresh.h"

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/table.h"
#include "catalog/namespace.h"
#include "nodes/makefuncs.h"
#include "parser/parsetree.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool is_transient_table(Oid relation_oid) {
  if (relation_oid == InvalidOid) return false;
  Relation relation = table_open(relation_oid, AccessShareLock);
  const bool is_transient = relation->rd_rel->relrewrite != InvalidOid &&
                            RelationUsesLocalBuffers(relation) && is_distributed_table(relation);
  table_close(relation, NoLock);
  return is_transient;
}

bool reads_transient_table(const Query* query) {
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind == RTE_RELATION
            ? is_transient_table(entry->relid)
            : entry->rtekind == RTE_SUBQUERY && reads_transient_table(entry->subquery))
      return true;
  }
  return false;
}

Query* parse_statement(const char* text) {
  return linitial_node(
      Query, pg_analyze_and_rewrite_fixedparams(linitial_node(RawStmt, pg_parse_query(text)), text,
                                                nullptr, 0, nullptr));
}

const char* get_qualified_name(Oid relation_oid) {
  return quote_qualified_identifier(get_namespace_name(get_rel_namespace(relation_oid)),
                                    get_rel_name(relation_oid));
}

}  // namespace

Query* simplify_concurrent_refresh(Query* query) {
  if (!InSecurityRestrictedOperation()) return query;
  if (reads_transient_table(query)) {
    query->jointree->quals = makeBoolConst(false, false);
    return query;
  }
  if (query->resultRelation == 0) return query;
  const RangeTblEntry* view = rt_fetch(query->resultRelation, query->rtable);
  if (view->relkind != RELKIND_MATVIEW) return query;
  const Oid transient_oid = get_relname_relid(psprintf("pg_temp_%u", view->relid),
                                              LookupExplicitNamespace("pg_temp", true));
  if (!is_transient_table(transient_oid)) return query;
  if (query->commandType == CMD_DELETE)
    return parse_statement(psprintf("DELETE FROM %s", get_qualified_name(view->relid)));
  return parse_statement(psprintf("INSERT INTO %s SELECT * FROM %s",
                                  get_qualified_name(view->relid),
                                  get_qualified_name(transient_oid)));
}

}  // namespace mpp
