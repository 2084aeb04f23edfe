#include "coordinator/derived/view_ddl/view_label.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "postgres/postgres_objects.h"

extern "C" {
#include "commands/seclabel.h"
}

namespace mpp {

void write_view_label(Relation view, const PlacementOptions& options) {
  PlacementLabels placement;
  apply_placement_options(view, options, placement);
  std::string label(kIncrementalLabel);
  if (!placement.distribution_columns.empty())
    label += " distributed_by=" + absl::StrJoin(placement.distribution_columns, ",");
  if (!placement.order_by.empty()) label += " order_by=" + absl::StrJoin(placement.order_by, ",");
  const ObjectAddress address{RelationRelationId, RelationGetRelid(view), 0};
  call_postgres([&] { SetSecurityLabel(&address, kLabelProvider, label.c_str()); });
}

PlacementOptions parse_view_label(Relation view, std::string_view label) {
  const auto refuse_label = [&] {
    throw_error(sqlstate::kInvalidParameterValue,
                "\"{}\" is not a valid mpp label for materialized view \"{}\"", label,
                RelationGetRelationName(view));
  };
  PlacementOptions options;
  for (std::string_view word : absl::StrSplit(label, ' ', absl::SkipEmpty())) {
    if (word == kIncrementalLabel) continue;
    const bool is_order = absl::ConsumePrefix(&word, "order_by=");
    if (!is_order && !absl::ConsumePrefix(&word, "distributed_by=")) refuse_label();
    std::vector<std::string>& names =
        (is_order ? options.order_by : options.distributed_by).emplace();
    for (const std::string_view digits : absl::StrSplit(word, ',')) {
      int number = 0;
      if (!absl::SimpleAtoi(digits, &number) || number < 1 ||
          number > RelationGetNumberOfAttributes(view))
        refuse_label();
      names.emplace_back(get_column_name(view, number));
    }
  }
  return options;
}

}  // namespace mpp
