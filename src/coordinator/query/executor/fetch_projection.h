#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/query/executor/deferred_columns.h"
#include "coordinator/query/executor/postgres_statement.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Evaluates DeferredColumns for the rows of a scan. A part that reads no column is evaluated at
// most once in a fetch, because it may be a function that runs a query. A column with a subquery
// has the engine's value while the settings are those of the first fetch; otherwise PostgreSQL runs
// it for each row. Methods throw Error or PostgresError.
class FetchProjection {
 public:
  using StatementFactory =
      std::function<std::unique_ptr<PostgresStatement>(const Query*, ParamListInfo)>;

  // Checks the privileges on the functions. Allocates in the executor's memory context.
  FetchProjection(const DeferredColumns& columns, ScanState& scan,
                  StatementFactory start_statement);
  FetchProjection(const FetchProjection&) = delete;
  FetchProjection& operator=(const FetchProjection&) = delete;

  // Has the columns of the operand query.
  [[nodiscard]] TupleTableSlot* get_operand_slot() const { return row_context_->ecxt_scantuple; }
  void start_fetch();
  // Fills the scan slot from the operand slot.
  void project_row();
  // Returns the queries that may be passed to the StatementFactory.
  [[nodiscard]] std::vector<const Query*> list_queries() const;
  void finish_statements();

 private:
  struct StablePart {
    ExprState* state;
    ParamExternData result{};
    bool is_evaluated = false;
    // Set for a column with a subquery, whose `state` returns the engine's value.
    Query* query = nullptr;
    // ExprStates for the last of `parameters`.
    List* arguments = NIL;
    ParamListInfo parameters = nullptr;
    std::unique_ptr<PostgresStatement> statement;
  };

  // Replaces each part of `node` that reads no column by a parameter that numbers `stable_parts_`.
  Node* extract_stable_parts(Node* node);
  void evaluate_subquery(StablePart& part);
  // C-style code, as is the next method.
  void initialize_subquery(StablePart& part, const Query* query, List* arguments) const;
  static ParamExternData* fetch_parameter(ParamListInfo parameters, int number, bool is_speculative,
                                          ParamExternData* workspace);

  ExprContext* fetch_context_;
  ExprContext* row_context_;
  std::vector<StablePart> stable_parts_;
  ProjectionInfo* projection_ = nullptr;
  StatementFactory start_statement_;
  std::vector<std::string> subquery_settings_;
  // Of the first and the current fetch; empty if no column has a subquery.
  std::string first_settings_;
  std::string settings_;
};

}  // namespace mpp
