#include "coordinator/query/executor/explain.h"

#include <absl/strings/str_join.h>

#include <set>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/query/executor/plan_description.h"
#include "coordinator/query/scan_plan.h"
#include "planner/node_placeholders.h"

extern "C" {
#include "commands/explain.h"
#include "commands/explain_format.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/ruleutils.h"
}

namespace mpp {
namespace {

// PostgreSQL indents a child by three levels of two spaces, of which two levels are its arrow.
constexpr int kArrowIndent = 2;

struct Slice {
  int number = 0;
  std::string location = "coordinator";
};

bool has_execution_parameter(void* node) {
  return has_descendant(node, [](Node* part, Index) {
    return IsA(part, Param) && as<Param>(part)->paramkind == PARAM_EXEC;
  });
}

bool has_runtime_value(Node* node) {
  return has_execution_parameter(node) || has_sublink(node) ||
         analyze_expression(node).is_mutable();
}

// Searches the queries among the nested lists of a scan's private fields.
bool has_query_with_runtime_value(List* fields) {
  foreach_ptr(Node, field, fields) {
    if (field == nullptr) continue;
    if (IsA(field, List) ? has_query_with_runtime_value(as<List>(field))
                         : IsA(field, Query) && has_runtime_value(field)) {
      return true;
    }
  }
  return false;
}

// Binding replaces stable calls and the results of subqueries by constants, whose values
// PostgreSQL's EXPLAIN would not print. In a view or policy they can come from hidden data.
bool may_have_hidden_constants(const CustomScanState& state) {
  const auto* plan = as<CustomScan>(state.ss.ps.plan);
  return call_postgres(
             [&] { return !superuser() && has_stored_expressions(*state.ss.ps.state); }) &&
         (has_runtime_value(as_node(plan->custom_exprs)) ||
          has_query_with_runtime_value(plan->custom_private));
}

PlanDescriber make_describer(const CustomScanState& state, EngineScan& scan) {
  const BoundQuery& bound = scan.get_explained_query();
  return {bound, scan.get_plan(), may_have_hidden_constants(state)};
}

class PlanPrinter {
 public:
  PlanPrinter(const CustomScanState& state, EngineScan& scan, ExplainState* explain)
      : scan_(scan),
        explain_(explain),
        describer_(make_describer(state, scan)),
        is_text_(explain->format == EXPLAIN_FORMAT_TEXT),
        are_counters_printed_(explain->analyze &&
                              std::ranges::none_of(scan.get_explained_query().tables,
                                                   &BoundTable::has_hidden_rows)) {}

  void print_plan() {
    if (explain_->analyze && explain_->summary) {
      call_postgres([&] {
        ExplainPropertyFloat("Optimization Time", "ms", scan_.get_optimization_milliseconds(), 3,
                             explain_);
      });
    }
    if (are_counters_printed_ && scan_.get_explained_query().is_replanned) {
      call_postgres(
          [&] { ExplainPropertyText("Replanned", "rows were underestimated", explain_); });
    }
    print_derived_tables(scan_.get_explained_query().derived_tables);
    print_early_subqueries();
    print_node(scan_.get_plan().root, {}, "Distributed Plan");
  }

 private:
  // Counters are summed over the processes; the time is that of the slowest.
  [[nodiscard]] OperatorStatistics sum_statistics(const PlanNode& node) const {
    OperatorStatistics total;
    for (const OperatorStatistics& part : scan_.get_statistics()) {
      if (part.plan_node_id != node.id) continue;
      total.row_count += part.row_count;
      total.sent_byte_count += part.sent_byte_count;
      total.spilled_byte_count += part.spilled_byte_count;
      total.scanned_row_group_count += part.scanned_row_group_count;
      total.pruned_row_group_count += part.pruned_row_group_count;
      total.nanoseconds = std::max(total.nanoseconds, part.nanoseconds);
    }
    return total;
  }

  void print_text(const char* label, const std::string& text) {
    call_postgres([&] { ExplainPropertyText(label, text.c_str(), explain_); });
  }

  void print_derived_tables(const DerivedTableReport& report) {
    const auto get_name = [](Oid oid) {
      return call_postgres(
          [&] { return DatumGetCString(DirectFunctionCall1(regclassout, ObjectIdGetDatum(oid))); });
    };
    const auto append_name = [&](std::string* text, Oid oid) { text->append(get_name(oid)); };
    const auto append_rejection = [&](std::string* text, const auto& rejection) {
      text->append(fmt::format("{} ({})", get_name(rejection.first), rejection.second));
    };
    if (!report.used_ids.empty()) {
      print_text("Derived Tables", absl::StrJoin(report.used_ids, ", ", append_name));
    }
    if (!report.rejection_reasons.empty()) {
      print_text("Rejected Derived Tables",
                 absl::StrJoin(report.rejection_reasons, ", ", append_rejection));
    }
  }

  // Without ANALYZE their values are unknown, so the plan shows them as joins.
  void print_early_subqueries() {
    const std::vector<QueryDesc*> statements = scan_.list_subquery_statements();
    if (statements.empty()) return;
    print_count("Early Subqueries", statements.size());
    if (!are_counters_printed_) return;
    call_postgres([&] { ExplainOpenGroup("Subqueries", "Subqueries", false, explain_); });
    for (QueryDesc* statement : statements) {
      call_postgres([&] { ExplainOpenGroup("Subquery", nullptr, true, explain_); });
      print_postgres_plan(statement, "Subquery Plan");
      call_postgres([&] { ExplainCloseGroup("Subquery", nullptr, true, explain_); });
    }
    call_postgres([&] { ExplainCloseGroup("Subqueries", "Subqueries", false, explain_); });
  }

  void print_count(const char* label, uint64_t count) {
    call_postgres([&] { ExplainPropertyUInteger(label, nullptr, count, explain_); });
  }

  void print_text_heading(const PlanNode& node, const OperatorDescription& description,
                          const Slice& child_slice, const OperatorStatistics& total) {
    const auto quote = [](const std::string& name) {
      return call_postgres([&] { return quote_identifier(name.c_str()); });
    };
    std::string line = "->  " + description.name;
    if (!description.relation_name.empty()) {
      line += fmt::format(" on {}", quote(description.relation_name));
      if (description.alias != description.relation_name) {
        line += fmt::format(" {}", quote(description.alias));
      }
    }
    if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
      line += fmt::format(" from slice {} on {} to {}", child_slice.number, child_slice.location,
                          describe_location(scan_.get_plan(), exchange->receivers));
    }
    if (explain_->costs) line += fmt::format("  (rows={:.0f})", node.estimated_row_count);
    if (are_counters_printed_) {
      const std::string time = fmt::format("time={:.3f} ", total.nanoseconds / 1e6);
      line += fmt::format(" (actual {}rows={})", explain_->timing ? time : "", total.row_count);
    }
    call_postgres([&] {
      ExplainIndentText(explain_);
      appendStringInfo(explain_->str, "%s\n", line.c_str());
    });
  }

  void print_structured_heading(const PlanNode& node, const OperatorDescription& description,
                                const Slice& slice, const OperatorStatistics& total) {
    print_text("Node Type", description.name);
    print_count("Slice", slice.number);
    print_text("Location", slice.location);
    if (!description.relation_name.empty()) {
      print_text("Relation Name", description.relation_name);
      print_text("Alias", description.alias);
    }
    if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
      print_count("Senders", count_processes(scan_.get_plan(), exchange->senders));
      print_count("Receivers", count_processes(scan_.get_plan(), exchange->receivers));
    }
    call_postgres([&] {
      if (explain_->costs) {
        ExplainPropertyFloat("Plan Rows", nullptr, node.estimated_row_count, 0, explain_);
      }
      if (are_counters_printed_ && explain_->timing) {
        ExplainPropertyFloat("Actual Time", "ms", total.nanoseconds / 1e6, 3, explain_);
      }
    });
    if (are_counters_printed_) print_count("Actual Rows", total.row_count);
  }

  void print_counters(const PlanNode& node, const OperatorStatistics& total) {
    if (std::holds_alternative<ExchangeOperator>(node.operation)) {
      print_count("Sent Bytes", total.sent_byte_count);
    }
    if (std::holds_alternative<ScanOperator>(node.operation)) {
      print_count("Row Groups Scanned", total.scanned_row_group_count);
      print_count("Row Groups Pruned", total.pruned_row_group_count);
    }
    if (total.spilled_byte_count > 0) print_count("Spilled Bytes", total.spilled_byte_count);
  }

  // PostgreSQL's printer replaces the range table in its state, so it gets a copy.
  void print_postgres_plan(QueryDesc* query, const char* heading = "PostgreSQL Plan") {
    call_postgres([&] {
      ExplainState nested = *explain_;
      nested.settings = false;
      nested.printed_subplans = nullptr;
      if (is_text_) {
        ExplainIndentText(&nested);
        appendStringInfo(nested.str, "%s:\n", heading);
        ++nested.indent;
      }
      ExplainPrintPlan(&nested, query);
      explain_->grouping_stack = nested.grouping_stack;
    });
  }

  void print_node(const PlanNode& node, const Slice& slice, const char* label) {
    const OperatorDescription description = describer_.describe_operator(node);
    const OperatorStatistics total = sum_statistics(node);
    Slice child_slice = slice;
    if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
      child_slice = {++slice_count_, describe_location(scan_.get_plan(), exchange->senders)};
    }
    call_postgres([&] { ExplainOpenGroup("Operator", label, true, explain_); });
    const int saved_indent = explain_->indent;
    if (is_text_) {
      print_text_heading(node, description, child_slice, total);
      explain_->indent += kArrowIndent + 1;
    } else {
      print_structured_heading(node, description, slice, total);
    }
    for (const auto& [detail_label, text] : description.details) print_text(detail_label, text);
    if (are_counters_printed_) print_counters(node, total);
    if (const auto* scan = std::get_if<PostgresScanOperator>(&node.operation)) {
      print_postgres_plan(scan_.get_postgres_query(scan->source_index));
    }
    // A shared plan is printed below the first of its scans.
    const std::optional<uint32_t> plan_index = find_scanned_plan_index(node);
    std::span children = node.children;
    if (plan_index && printed_shared_plans_.insert(*plan_index).second) {
      const SharedPlan& shared = scan_.get_plan().shared_plans[*plan_index];
      children = {&shared.root, 1};
      child_slice = {++slice_count_, describe_location(scan_.get_plan(), shared.processes)};
    }
    if (!children.empty()) {
      call_postgres([&] { ExplainOpenGroup("Plans", "Plans", false, explain_); });
      for (const PlanNode& child : children) print_node(child, child_slice, nullptr);
      call_postgres([&] { ExplainCloseGroup("Plans", "Plans", false, explain_); });
    }
    explain_->indent = saved_indent;
    call_postgres([&] { ExplainCloseGroup("Operator", label, true, explain_); });
  }

  EngineScan& scan_;
  ExplainState* explain_;
  const PlanDescriber describer_;
  const bool is_text_;
  // Scans apply the user's filters and join keys to hidden rows too, if they cannot raise an error.
  // An operator's counters would reveal how many of those rows match.
  const bool are_counters_printed_;
  int slice_count_ = 0;
  std::set<uint32_t> printed_shared_plans_;
};

}  // namespace

void explain_engine_scan(CustomScanState* state, EngineScan& scan, List* ancestors,
                         ExplainState* explain) {
  auto* plan = as<CustomScan>(state->ss.ps.plan);
  call_postgres([&] {
    const char* reason = strVal(list_nth(plan->custom_private, kFallbackReasonField));
    if (*reason != '\0') ExplainPropertyText("Fallback Reason", reason, explain);
    if (plan->custom_exprs == NIL) return;
    List* context = set_deparse_context_plan(explain->deparse_cxt, &plan->scan.plan, ancestors);
    Node* filter = as_node(make_ands_explicit(plan->custom_exprs));
    ExplainPropertyText("Node Filter", deparse_expression(filter, context, false, false), explain);
  });
  // Without values for its parameters, a query has no plan yet.
  const bool has_unknown_parameter =
      explain->generic || has_execution_parameter(plan->custom_exprs);
  // Binding evaluates stable functions. A statement that is executed must call only those that it
  // needs, and auto_explain prints its plan when no snapshot is active.
  const bool is_executed = (state->ss.ps.state->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) == 0;
  if (scan.has_plan() ||
      (!is_executed && !has_unknown_parameter && scan.prepare_explained_plan())) {
    PlanPrinter(*state, scan, explain).print_plan();
  }
}

}  // namespace mpp
