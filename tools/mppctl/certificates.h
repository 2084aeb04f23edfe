#pragma once

#include <string>

namespace mppctl {

// In PEM format.
struct Certificates {
  std::string authority;
  std::string certificate;
  std::string private_key;
};

// Issues a certificate for the superuser with a new key. The authority's key is derived from
// `secret`, so machines that share the secret trust each other without exchanging files.
Certificates issue_certificates(const std::string& secret);

}  // namespace mppctl
