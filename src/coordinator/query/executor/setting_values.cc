#include "coordinator/query/executor/setting_values.h"

#include <absl/container/flat_hash_set.h>

#include <span>

extern "C" {
#include "miscadmin.h"
#include "utils/guc_tables.h"
}

namespace mpp {
namespace {

// Returns null for an unknown name. With these arguments, find_option() raises no error.
const config_generic* find_record(const std::string& name) {
  return find_option(name.c_str(), false, true, DEBUG5);
}

template <typename Record>
std::string_view get_variable_bytes(const config_generic* record) {
  const auto* variable = reinterpret_cast<const Record*>(record)->variable;
  return {reinterpret_cast<const char*>(variable), sizeof(*variable)};
}

std::optional<std::string_view> get_value_bytes(const config_generic* record) {
  if (record == nullptr) return std::nullopt;
  switch (record->vartype) {
    case PGC_BOOL:
      return get_variable_bytes<config_bool>(record);
    case PGC_INT:
      return get_variable_bytes<config_int>(record);
    case PGC_REAL:
      return get_variable_bytes<config_real>(record);
    case PGC_ENUM:
      return get_variable_bytes<config_enum>(record);
    case PGC_STRING:
      if (const char* text = *reinterpret_cast<const config_string*>(record)->variable) return text;
  }
  return std::nullopt;
}

// Returns the head of PostgreSQL's circular list of the settings whose source is not
// PGC_S_DEFAULT. The head is not exported, but is the only link that belongs to no setting.
dlist_node* find_nondefault_list() {
  int record_count = 0;
  config_generic** records = call_postgres([&] { return get_guc_variables(&record_count); });
  absl::flat_hash_set<dlist_node*> links;
  for (config_generic* record : std::span(records, record_count)) {
    if (record->source != PGC_S_DEFAULT) links.insert(&record->nondef_link);
  }
  dlist_node* link = *links.begin();
  while (links.contains(link)) link = link->next;
  return link;
}

// Returns the first setting of that list that can change and satisfies `predicate`, or null.
const config_generic* find_nondefault_setting(const auto& predicate) {
  static const dlist_node* const head = find_nondefault_list();
  for (dlist_node* link = head->next; link != head; link = link->next) {
    const auto* record = reinterpret_cast<const config_generic*>(
        reinterpret_cast<const char*>(link) - offsetof(config_generic, nondef_link));
    if (record->context > PGC_POSTMASTER && predicate(record)) return record;
  }
  return nullptr;
}

}  // namespace

SettingValues::SettingValues(const SettingSet& settings)
    : has_all_(settings.has_all()),
      user_oid_(settings.has_setting("role") ? GetUserId() : InvalidOid) {
  const auto add_entry = [&](const std::string& name, const config_generic* record) {
    const bool is_permanent = record != nullptr && (record->flags & GUC_CUSTOM_PLACEHOLDER) == 0;
    entries_.push_back({record != nullptr ? record->name : name, is_permanent ? record : nullptr,
                        std::optional<std::string>(get_value_bytes(record))});
  };
  if (has_all_) {
    find_nondefault_setting([&](const config_generic* record) {
      add_entry(record->name, record);
      return false;
    });
  } else {
    for (const std::string& name : settings.list_names()) add_entry(name, find_record(name));
  }
}

const char* SettingValues::find_changed_setting() const {
  if (user_oid_ != InvalidOid && user_oid_ != GetUserId()) return "role";
  if (!has_all_) {
    for (const Entry& entry : entries_) {
      const config_generic* record =
          entry.record != nullptr ? entry.record : find_record(entry.name);
      if (get_value_bytes(record) != entry.value) return entry.name.c_str();
    }
    return nullptr;
  }
  auto entry = entries_.begin();
  const config_generic* mismatch = find_nondefault_setting([&](const config_generic* record) {
    if (entry == entries_.end() || (entry->record != record && entry->name != record->name) ||
        get_value_bytes(record) != entry->value) {
      return true;
    }
    ++entry;
    return false;
  });
  // PostgreSQL appends to the list, so an earlier mismatch is a change or a reset of `entry`.
  if (entry != entries_.end()) return entry->name.c_str();
  return mismatch != nullptr ? mismatch->name : nullptr;
}

}  // namespace mpp
