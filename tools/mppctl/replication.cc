#include "mppctl/replication.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <libpq-fe.h>

#include <algorithm>
#include <list>
#include <memory>

#include "common/backup_and_standby.h"
#include "mppctl/certificates.h"
#include "mppctl/coordinator_files.h"
#include "mppctl/data_directory.h"
#include "mppctl/tablespace_copy.h"

namespace mppctl {
namespace {

constexpr char kAuthorityFileName[] = "mpp_authority.crt";
constexpr char kCertificateFileName[] = "mpp_node.crt";
constexpr char kKeyFileName[] = "mpp_node.key";
constexpr char kAuthenticationRule[] = "hostssl replication postgres all cert\n";

std::string quote_path(const fs::path& path) {
  return "'" + absl::StrReplaceAll(path.string(), {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

// Holds credentials while a server has no data directory, and is removed by the destructor.
class CredentialDirectory {
 public:
  CredentialDirectory(const Server& replica, const std::string& secret,
                      std::optional<Account> account)
      : path_(fs::weakly_canonical(replica.get_data_directory()).string() + ".copy") {
    // The copy of a killed command may take hours, so it does not inherit the directory's lock.
    kill_processes("pg_basebackup", path_, Clock::now() + kExitTimeout);
    fs::remove_all(path_);
    fs::create_directory(path_);
    fs::permissions(path_, fs::perms::owner_all);
    write_replication_credentials(path_, secret, account);
    set_owner(path_, account);
  }
  CredentialDirectory(const CredentialDirectory&) = delete;
  CredentialDirectory& operator=(const CredentialDirectory&) = delete;
  ~CredentialDirectory() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  [[nodiscard]] const fs::path& get_path() const { return path_; }

 private:
  fs::path path_;
};

class ReplicationConnection {
 public:
  ReplicationConnection(const Server& replica, const NodeConfig& source, const std::string& secret)
      : source_name_(source.name), connection_(nullptr, PQfinish) {
    const CredentialDirectory credentials(replica, secret, std::nullopt);
    // libpq takes an sslkey with a colon for the name of an OpenSSL engine.
    const FileDescriptor directory(credentials.get_path(), O_RDONLY | O_DIRECTORY);
    const std::string parameters = make_replication_connection_string(
                                       source, fmt::format("/proc/self/fd/{}", directory.get())) +
                                   " replication=true";
    connection_.reset(PQconnectdb(parameters.c_str()));
    if (PQstatus(connection_.get()) != CONNECTION_OK) throw_last_error();
  }

  // Returns the first field of the first row, or "" if there is none.
  std::string execute_command(const std::string& command) {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQexec(connection_.get(), command.c_str()), PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK) throw_last_error();
    return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
  }

 private:
  [[noreturn]] void throw_last_error() const {
    throw_error("could not replicate from node \"{}\": {}", source_name_,
                PQerrorMessage(connection_.get()));
  }

  std::string source_name_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace

Settings make_tls_settings() {
  return {{"ssl", "on"},
          {"ssl_ca_file", kAuthorityFileName},
          {"ssl_cert_file", kCertificateFileName},
          {"ssl_key_file", kKeyFileName}};
}

Settings make_replication_settings(const NodeConfig& node, const NodeConfig& partner) {
  return {{"wal_level", "replica"},
          {"max_wal_senders", "8"},
          {"max_slot_wal_keep_size", "4GB"},
          {"wal_sender_timeout", "15s"},
          {"wal_receiver_timeout", "15s"},
          {"wal_retrieve_retry_interval", "1s"},
          {"primary_slot_name", kSlotName},
          {"primary_conninfo",
           make_replication_connection_string(partner) + " application_name=" + node.name}};
}

void write_replication_credentials(const fs::path& directory, const std::string& secret,
                                   std::optional<Account> account,
                                   const std::vector<std::string>& host_names) {
  const Certificates certificates = issue_certificates(secret, host_names);
  write_file(directory / kAuthorityFileName, certificates.authority, 0600, account);
  write_file(directory / kCertificateFileName, certificates.certificate, 0600, account);
  write_file(directory / kKeyFileName, certificates.private_key, 0600, account);
  const std::optional<std::string> rules = read_file(directory / "pg_hba.conf");
  if (rules && rules->find(kAuthenticationRule) == std::string::npos) {
    write_file(directory / "pg_hba.conf", kAuthenticationRule + *rules, 0600, account);
  }
}

void remove_replication_credentials(const fs::path& directory) {
  for (const char* name : {kAuthorityFileName, kCertificateFileName, kKeyFileName}) {
    fs::remove(directory / name);
  }
  const fs::path path = directory / "pg_hba.conf";
  write_file(path, absl::StrReplaceAll(read_file(path).value(), {{kAuthenticationRule, ""}}));
}

std::string make_replication_connection_string(const NodeConfig& source,
                                               const fs::path& credential_directory) {
  return fmt::format(
      "host={} port={} user=postgres sslmode=verify-ca sslrootcert={} sslcert={} sslkey={} "
      "gssencmode=disable connect_timeout=5 keepalives_idle=5 keepalives_interval=2 "
      "keepalives_count=5",
      source.host, source.port, quote_path(credential_directory / kAuthorityFileName),
      quote_path(credential_directory / kCertificateFileName),
      quote_path(credential_directory / kKeyFileName));
}

void reset_replication_slot(const Server& replica, const NodeConfig& source,
                            const std::string& secret, const std::string& slot_name) {
  ReplicationConnection connection(replica, source, secret);
  if (!connection.execute_command(fmt::format("READ_REPLICATION_SLOT {}", slot_name)).empty()) {
    connection.execute_command(fmt::format("DROP_REPLICATION_SLOT {} WAIT", slot_name));
  }
  connection.execute_command(
      fmt::format("CREATE_REPLICATION_SLOT {} PHYSICAL (RESERVE_WAL)", slot_name));
}

void create_replica(const Server& replica, const NodeConfig& source, const std::string& secret,
                    const LaunchContext& context, const std::string& name_suffix) {
  const std::string slot_name = kSlotName + name_suffix;
  reset_replication_slot(replica, source, secret, slot_name);
  const CredentialDirectory staging(replica, secret, context.account);
  Command command{
      .arguments = {context.runtime.server_prefix / "bin/pg_basebackup", "--pgdata=copy",
                    "--checkpoint=fast", "--wal-method=stream", "--no-manifest", "--no-password",
                    "--sync-method=fsync", fmt::format("--slot={}", slot_name),
                    "--dbname=" + make_replication_connection_string(source)},
      .working_directory = staging.get_path(),
      .account = context.account};
  std::list<TablespaceCopy> tablespaces;
  for (const fs::path& location : list_tablespace_locations(replica.get_data_directory()))
    command.arguments.push_back(
        tablespaces.emplace_back(location, context.account).format_mapping());
  const CommandResult result = run_command(command);
  if (!result.is_success) {
    throw_error("could not copy node \"{}\" to node \"{}\":\n{}", source.name,
                replica.get_node().name, result.output);
  }
  for (const TablespaceCopy& tablespace : tablespaces) tablespace.check_location_is_not_shared();
  const fs::path copy = staging.get_path() / "copy";
  check_copied_coordinator_files(copy);
  write_file(copy / kStandbySignalName, "", 0600, context.account);
  write_file(copy / mpp::kReplicaNameSuffixFileName, name_suffix, 0600, context.account);
  const fs::path target = fs::weakly_canonical(replica.get_data_directory());
  if (fs::exists(target)) fs::rename(target, staging.get_path() / "replaced");
  for (const TablespaceCopy& tablespace : tablespaces) tablespace.install_files(copy);
  fs::rename(copy, target);
  sync_path(target.parent_path());
}

}  // namespace mppctl
