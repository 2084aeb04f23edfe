#include "formats/hive_partitions.h"

#include <absl/strings/str_split.h>
#include <arrow/util/uri.h>

#include "common/url.h"

namespace mpp {

std::vector<PartitionValue> list_partition_values(std::string_view path) {
  std::vector<PartitionValue> values;
  // A command has a space after its program.
  if (!is_object_url(path) && !path.starts_with('/') && path.find(' ') < path.find('='))
    return values;
  const size_t directory_length = path.rfind('/') + 1;
  for (const std::string_view name : absl::StrSplit(path.substr(0, directory_length), '/')) {
    const size_t length = name.find('=');
    if (length == name.npos || length == 0) continue;
    const std::string_view text = name.substr(length + 1);
    PartitionValue& value = values.emplace_back(arrow::util::UriUnescape(name.substr(0, length)));
    if (text != "__HIVE_DEFAULT_PARTITION__") value.text = arrow::util::UriUnescape(text);
  }
  return values;
}

}  // namespace mpp
