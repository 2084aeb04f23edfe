#pragma once

// Whether a statement can observe that the rows of one of its nodes were computed ahead. A plan
// node of an unknown kind has Effect::kAny. Functions throw Error or PostgresError.

#include <vector>

#include "coordinator/analysis/function_properties.h"

struct AppendState;
struct EState;
struct ModifyTableState;
struct PlanState;
struct RelationData;

namespace mpp {

// Excludes subplans.
std::vector<PlanState*> list_children(PlanState* node);

// Returns the nodes at or below `root`, and those of all subplans of `executor`.
std::vector<PlanState*> list_plan_nodes(const EState& executor, PlanState* root);

// Returns whether the children scan the partitions or descendants of one table, as opposed to the
// branches of a UNION ALL.
bool is_table_append(const AppendState& append);

// Returns the effect of computing the input of `node`, which is a ModifyTable or LockRows node.
// Includes all subplans of the statement.
Effect find_source_effect(PlanState* node);

// Returns the effect of a whole statement, whose plan has the root `root`.
Effect find_plan_effect(PlanState* root);

// Returns the effect of the filter of `node`, with only the subplans that the filter runs.
Effect find_filter_effect(PlanState* node);

// Returns whether `expression`, which may be null, has no effect and no volatile function outside
// its subplans.
bool is_expression_repeatable(void* expression);

// Returns whether each subplan of the statement can also run before `node` changes its first row,
// with the same result and no effect.
bool are_subplans_repeatable(ModifyTableState* node);

// Returns the effect of all that runs between two input rows of `node`, apart from subplans.
// `root` is the root of the statement's plan.
Effect find_consumer_effect(PlanState* node, PlanState* root);

// Returns the effect of the triggers and constraints that run while `node` writes a row of `table`.
Effect find_table_effect(RelationData* table, const ModifyTableState& node);

}  // namespace mpp
