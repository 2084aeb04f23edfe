#include "host/locale_data.h"

#include <filesystem>
#include <span>
#include <string>

#include "execution/expression_evaluator.h"

#include "host/server.h"

extern "C" {
#include "common/config_info.h"
#include "common/unicode_case.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
}

namespace mpp {
namespace {

// Planes 2 and above have no letters with case.
constexpr pg_wchar kEndOfCasedCodePoints = 0x20000;

// The host has no function that returns this, so it is derived from the build configuration.
std::string find_time_zone_directory() {
  // A relocated server reads this directory, but its configure options still name the original.
  char share_path[MAXPGPATH];
  get_share_path(my_exec_path, share_path);
  const std::filesystem::path bundled_directory = std::filesystem::path(share_path) / "zoneinfo";
  if (std::error_code error; is_directory(bundled_directory, error)) return bundled_directory;

  constexpr std::string_view kOption = "--with-system-tzdata=";
  size_t entry_count = 0;
  const ConfigData* entries = get_configdata(my_exec_path, &entry_count);
  std::string share_directory;
  for (const ConfigData& entry : std::span(entries, entry_count)) {
    const std::string_view name = entry.name;
    std::string_view setting = entry.setting;
    if (name == "SHAREDIR") share_directory = setting;
    if (const size_t position = setting.find(kOption);
        name == "CONFIGURE" && position != std::string_view::npos) {
      setting.remove_prefix(position + kOption.size());
      return std::string(setting.substr(0, setting.find('\'')));
    }
  }
  return share_directory + "/timezone";
}

std::string encode_code_point(pg_wchar code_point) {
  std::string text(unicode_utf8len(code_point), '\0');
  unicode_to_utf8(code_point, reinterpret_cast<unsigned char*>(text.data()));
  return text;
}

CaseMapping list_case_mapping(pg_wchar (*convert)(pg_wchar)) {
  CaseMapping mapping;
  for (pg_wchar code_point = 0x80; code_point < kEndOfCasedCodePoints; ++code_point) {
    if (const pg_wchar converted = convert(code_point); converted != code_point) {
      mapping.emplace_back(encode_code_point(code_point), encode_code_point(converted));
    }
  }
  return mapping;
}

}  // namespace

void share_locale_data() {
  set_time_zone_directory(find_time_zone_directory());
  set_case_mappings(list_case_mapping(unicode_lowercase_simple),
                    list_case_mapping(unicode_uppercase_simple));
}

}  // namespace mpp
