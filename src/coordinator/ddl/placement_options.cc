#include "coordinator/ddl/placement_options.h"

#include <algorithm>

#include "postgres/postgres_objects.h"

extern "C" {
#include "commands/defrem.h"
#include "parser/parse_relation.h"
}

namespace mpp {
namespace {

constexpr std::string_view kSyntaxError = "42601";
constexpr std::string_view kDuplicateColumn = "42701";
constexpr std::string_view kUndefinedColumn = "42703";

bool is_placement_option(const DefElem* definition) {
  return definition->defnamespace != nullptr &&
         std::string_view(definition->defnamespace) == kLabelProvider;
}

template <typename T>
void set_option(const DefElem* definition, std::optional<T>& option, T value) {
  if (option) {
    throw_error(sqlstate::kInvalidParameterValue, "parameter \"mpp.{}\" specified more than once",
                definition->defname);
  }
  option = std::move(value);
}

void parse_option(DefElem* definition, bool is_reset, PlacementOptions& options) {
  const std::string_view name = definition->defname;
  if (is_reset && definition->arg != nullptr) {
    throw Error(kSyntaxError, "RESET must not include values for parameters");
  }
  if (name == "distributed_by" || name == "order_by") {
    set_option(definition, name == "order_by" ? options.order_by : options.distributed_by,
               is_reset ? std::vector<std::string>()
                        : parse_column_names(definition, fmt::format("mpp.{}", name)));
  } else if (name == "replicated") {
    set_option(definition, options.is_replicated,
               !is_reset && call_postgres([&] { return defGetBoolean(definition); }));
  } else {
    throw Error(sqlstate::kInvalidParameterValue,
                fmt::format("unrecognized parameter \"mpp.{}\"", name), "",
                "The options are mpp.distributed_by, mpp.order_by and mpp.replicated.");
  }
}

std::vector<ColumnNumber> resolve_columns(Relation relation, std::string_view option_name,
                                          const std::vector<std::string>& column_names) {
  std::vector<ColumnNumber> columns;
  for (const std::string& name : column_names) {
    const auto column = static_cast<ColumnNumber>(attnameAttNum(relation, name.c_str(), false));
    if (column == InvalidAttrNumber) {
      throw_error(kUndefinedColumn, "column \"{}\" named in mpp.{} does not exist", name,
                  option_name);
    }
    if (std::ranges::count(columns, column) != 0) {
      throw_error(kDuplicateColumn, "column \"{}\" appears twice in mpp.{}", name, option_name);
    }
    columns.push_back(column);
  }
  return columns;
}

std::vector<std::string> get_column_names(Relation relation,
                                          const std::vector<ColumnNumber>& columns) {
  std::vector<std::string> names;
  for (const ColumnNumber column : columns) names.emplace_back(get_column_name(relation, column));
  return names;
}

}  // namespace

void extract_placement_options(List*& definitions, bool is_reset, PlacementOptions& options) {
  for (int index = list_length(definitions) - 1; index >= 0; --index) {
    auto* definition = list_nth_node(DefElem, definitions, index);
    if (!is_placement_option(definition)) continue;
    parse_option(definition, is_reset, options);
    definitions = list_delete_nth_cell(definitions, index);
  }
  if (options.is_replicated == true && options.distributed_by && !options.distributed_by->empty()) {
    throw Error(sqlstate::kInvalidParameterValue,
                "mpp.replicated and mpp.distributed_by cannot be used together", "",
                "A replicated table has every row on every data node.");
  }
}

PlacementOptions get_inherited_options(Relation relation) {
  const PlacementLabels labels =
      read_placement_labels(RelationGetRelid(relation), RelationGetNumberOfAttributes(relation));
  return {.distributed_by = get_column_names(relation, labels.distribution_columns),
          .order_by = get_column_names(relation, labels.order_by),
          .is_replicated = labels.is_replicated};
}

void apply_placement_options(Relation relation, const PlacementOptions& options,
                             PlacementLabels& labels) {
  if (options.order_by) labels.order_by = resolve_columns(relation, "order_by", *options.order_by);
  if (options.distributed_by) {
    labels.distribution_columns =
        resolve_columns(relation, "distributed_by", *options.distributed_by);
    labels.is_derived_from_keys = false;
    if (!labels.distribution_columns.empty()) labels.is_replicated = false;
  }
  if (options.is_replicated) labels.is_replicated = *options.is_replicated;
  if (labels.is_replicated) {
    labels.distribution_columns.clear();
    labels.is_derived_from_keys = false;
  }
}

}  // namespace mpp
