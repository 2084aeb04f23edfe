#pragma once

// How clients on other machines reach a server: always over TLS, with a certificate that names the
// server's host.

#include <string>
#include <vector>

#include "mppctl/cluster_config.h"
#include "mppctl/process.h"

namespace mppctl {

// The file in the cluster directory that clients pass as sslrootcert.
inline constexpr char kRootCertificateName[] = "root.crt";

// The lines of pg_hba.conf for clients. listen_addresses decides who can reach the server at all.
inline constexpr char kClientRules[] =
    "host all all samehost scram-sha-256\nhostssl all all all scram-sha-256";

// Returns whether the server of `node` replicates, or can be reached from another machine.
bool needs_tls(const ClusterConfig& config, const NodeConfig& node);

// Returns the names and addresses by which a client may know the server of `node`.
std::vector<std::string> list_host_names(const ClusterConfig& config, const NodeConfig& node);

// Replaces the rule of release 0.1.0, which accepted unencrypted remote sessions, by kClientRules.
void upgrade_client_rules(const fs::path& data_directory, std::optional<Account> account);

}  // namespace mppctl
