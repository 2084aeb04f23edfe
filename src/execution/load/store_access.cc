#include "execution/load/store_access.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>

#include <cstdlib>

#include "common/error.h"
#include "common/url.h"

namespace mpp {
namespace {

// A later variable overrides an earlier one.
constexpr std::pair<const char*, std::string_view> kVariables[] = {
    {"AWS_ENDPOINT_URL", "endpoint"},       {"AWS_ENDPOINT_URL_S3", "endpoint"},
    {"AWS_DEFAULT_REGION", "region"},       {"AWS_REGION", "region"},
    {"AWS_CA_BUNDLE", "ca_file"},           {"AWS_MAX_ATTEMPTS", "max_attempts"},
    {"AWS_ACCESS_KEY_ID", "access_key_id"}, {"AWS_SECRET_ACCESS_KEY", "secret_access_key"},
    {"AWS_SESSION_TOKEN", "session_token"}};

// The value can have a key, even where none belongs.
void check_option(bool is_valid, std::string_view name, std::string_view requirement) {
  if (is_valid) return;
  throw_error(sqlstate::kInvalidParameterValue, "the object store's {} must be {}", name,
              requirement);
}

}  // namespace

void check_url_syntax(std::string_view name) {
  const std::string_view scheme = find_url_scheme(name);
  if (scheme.empty()) return;
  // The remainder of a URL can contain credentials.
  if (!is_object_url(name)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("the URL that starts with \"{}:/\" is not supported", scheme), "",
                "Write s3://BUCKET/KEY for an object, or a path that starts with / or ./ for a "
                "local file.");
  }
  if (!RE2::FullMatch(name, R"((?s)s3://[\w.-]+(/[^/]+)*/?)") ||
      RE2::PartialMatch(name, R"(/\.\.?(/|$)|[?&](?i:X-Amz-|AWSAccessKeyId))")) {
    throw Error(sqlstate::kInvalidParameterValue, "the URL is not of the form s3://BUCKET/KEY",
                "It cannot have credentials, a port, a wildcard in the bucket, or a component that "
                "is empty, \".\" or \"..\".");
  }
}

bool is_key_option(std::string_view name) {
  return name == "access_key_id" || name == "secret_access_key" || name == "session_token";
}

void set_store_option(StoreAccess& access, std::string_view name, const std::string& value) {
  if (is_key_option(name)) {
    check_option(RE2::FullMatch(value, "[[:graph:]]+"), name, "printable ASCII without spaces");
    (name == "access_key_id"   ? access.access_key_id
     : name == "session_token" ? access.session_token
                               : access.secret_access_key) = value;
  } else if (name == "endpoint") {
    check_option(RE2::FullMatch(value, R"(https?://([\w.-]+|\[[[:xdigit:]:]+\])(:\d+)?/?)"), name,
                 "of the form https://HOST[:PORT] or http://HOST[:PORT]");
    access.endpoint = absl::StripSuffix(value, "/");
  } else if (name == "region") {
    check_option(RE2::FullMatch(value, R"([\w-]+)"), name, "a name such as us-east-1");
    access.region = value;
  } else if (name == "ca_file") {
    check_option(value.starts_with('/'), name, "an absolute path");
    access.ca_file = value;
  } else if (name == "max_attempts") {
    check_option(absl::SimpleAtoi(value, &access.max_attempt_count) &&
                     access.max_attempt_count > 0 && access.max_attempt_count <= 1000,
                 name, "an integer from 1 to 1000");
  } else {
    throw Error(sqlstate::kInvalidParameterValue,
                fmt::format("an object store has no option \"{}\"", name), "",
                "A server has endpoint, region, ca_file and max_attempts. A user mapping has "
                "access_key_id, secret_access_key and session_token.");
  }
}

std::optional<StoreAccess> read_store_environment() {
  StoreAccess access;
  for (const auto& [variable, option] : kVariables) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value != '\0') set_store_option(access, option, value);
  }
  if (access.access_key_id.empty() || access.secret_access_key.empty()) return std::nullopt;
  return access;
}

}  // namespace mpp
