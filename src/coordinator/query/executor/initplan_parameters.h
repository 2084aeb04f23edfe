#pragma once

#include "coordinator/query/executor/scan_description.h"

namespace mpp {

// Lets a separate PostgreSQL plan read the initplans of a scan's statement, each of which runs only
// when a row reaches it. They become further external parameters of that plan.
class InitplanParameters {
 public:
  explicit InitplanParameters(const ScanDescription& scan) : scan_(scan) {}
  InitplanParameters(const InitplanParameters&) = delete;

  // Returns a copy of `expression` with a subquery in place of each parameter whose initplan has
  // not run. Throws PostgresError.
  Node* replace_pending_parameters(Node* expression);
  // The statement's own parameters, and those of the subqueries.
  [[nodiscard]] ParamListInfo get_parameter_list() const;

 private:
  [[nodiscard]] int count_statement_parameters() const;
  // These two are C-style code.
  [[nodiscard]] Node* make_subquery(const Param& parameter) const;
  static ParamExternData* fetch_parameter(ParamListInfo list, int parameter_id, bool is_speculative,
                                          ParamExternData* workspace);

  const ScanDescription& scan_;
  // Null until a parameter is replaced.
  ParamListInfo list_ = nullptr;
};

}  // namespace mpp
