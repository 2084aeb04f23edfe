#pragma once

// Checks the URLs and the settings of object stores. Functions throw Error, without a key in it.

#include <optional>
#include <string>
#include <string_view>

#include "formats/file_types.h"

namespace mpp {

// Throws if `name` looks like a URL, but is not of the form s3://BUCKET[/KEY].
void check_url_syntax(std::string_view name);

// `name` is that of an option of CREATE SERVER or CREATE USER MAPPING.
void set_store_option(StoreAccess& access, std::string_view name, const std::string& value);
bool is_key_option(std::string_view name);

// Reads the usual AWS variables of this process. Returns nullopt if they have no key.
std::optional<StoreAccess> read_store_environment();

}  // namespace mpp
