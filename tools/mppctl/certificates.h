#pragma once

#include <string>
#include <vector>

namespace mppctl {

// In PEM format.
struct Certificates {
  std::string authority;
  std::string certificate;
  std::string private_key;
};

// Issues a certificate with a new key, which identifies the superuser as a client and `host_names`
// (names or addresses) as a server. The authority's key is derived from `secret`, so machines that
// share the secret trust each other without exchanging files.
Certificates issue_certificates(const std::string& secret,
                                const std::vector<std::string>& host_names);

}  // namespace mppctl
