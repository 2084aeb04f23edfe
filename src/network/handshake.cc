#include "network/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <asio/connect.hpp>
#include <asio/read.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "common/error.h"
#include "common/serialization.h"

namespace mpp {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;

constexpr std::array<char, 4> kMagic = {'P', 'M', 'P', 'P'};

// Releases up to 0.2.1 send a shorter message with the same first two fields.
struct Hello {
  static constexpr size_t kFixedFieldCount = 7;
  std::array<char, 4> magic = kMagic;
  uint32_t max_version = 0;
  NodeIndex node_index = 0;
  bool is_encryption_required = false;
  Digest nonce{};
  // From a data node, that of its connected coordinator, or zeros.
  CoordinatorIdentity coordinator;
  uint32_t min_version = 0;
};

std::string describe_node(NodeIndex node_index) {
  return node_index == kCoordinatorIndex ? "the coordinator"
                                         : fmt::format("data node {}", node_index);
}

Hello make_hello(const tcp::socket& socket, const MeshOptions& options,
                 const HandshakeOptions& handshake_options) {
  Hello hello{.max_version = options.versions.max,
              .node_index = options.node_index,
              .is_encryption_required = options.is_loopback_encrypted ||
                                        !socket.remote_endpoint().address().is_loopback(),
              .coordinator = handshake_options.connected_coordinator.value_or(options.coordinator),
              .min_version = options.versions.min};
  if (RAND_bytes(hello.nonce.data(), hello.nonce.size()) != 1) {
    throw_error(sqlstate::kInternalError, "could not generate a random nonce");
  }
  return hello;
}

// The size of the message depends on the version, which is therefore checked first.
asio::awaitable<void> read_hello(tcp::socket& socket, std::string& bytes,
                                 ClusterVersionRange versions) {
  constexpr size_t kPrefixBytes = sizeof Hello::magic + sizeof Hello::max_version;
  co_await asio::async_read(socket, asio::buffer(bytes, kPrefixBytes), use_awaitable);
  ByteReader reader(bytes);
  if (reader.read<decltype(Hello::magic)>() != kMagic) {
    throw_error(sqlstate::kProtocolViolation, "the peer is not a pg_mpp node");
  }
  if (const auto max_version = reader.read<uint32_t>(); max_version < versions.min) {
    throw_error(sqlstate::kProtocolViolation,
                "the peer has at most protocol version {}, but this node needs version {}",
                max_version, versions.min);
  }
  co_await asio::async_read(socket, asio::buffer(bytes) + kPrefixBytes, use_awaitable);
}

void validate_hello(const Hello& peer, const Hello& own, const HandshakeOptions& options) {
  constexpr std::string_view kCode = sqlstate::kProtocolViolation;
  if (peer.min_version > own.max_version) {
    throw_error(kCode, "the peer needs protocol version {}, but this node has at most version {}",
                peer.min_version, own.max_version);
  }
  if (peer.node_index == kCandidateIndex || own.node_index == kCandidateIndex) return;
  if (const auto& connected = options.connected_coordinator;
      connected && peer.node_index == kCoordinatorIndex &&
      peer.coordinator.epoch_id != connected->epoch_id &&
      peer.coordinator.timeline <= connected->timeline) {
    throw_error(sqlstate::kConnectionFailure, "this node is connected to another coordinator");
  }
  const std::optional<NodeIndex> expected_index = options.expected_peer_index;
  if (expected_index && peer.node_index != *expected_index) {
    throw_error(kCode, "the peer is {}, but {} was expected at its address",
                describe_node(peer.node_index), describe_node(*expected_index));
  }
  const bool may_connect = peer.node_index == kCoordinatorIndex ||
                           (peer.node_index > own.node_index && peer.node_index < kMaxNodeCount);
  if (!expected_index && !may_connect) {
    throw_error(kCode, "the peer is {}, which does not connect to {}",
                describe_node(peer.node_index), describe_node(own.node_index));
  }
  // A removed node that still runs must not displace the node that has taken its index.
  if (!expected_index && peer.node_index != kCoordinatorIndex && own.coordinator.epoch_id != 0 &&
      peer.coordinator.epoch_id == 0) {
    throw_error(sqlstate::kConnectionFailure, "{} has no connection to a coordinator",
                describe_node(peer.node_index));
  }
}

// Each purpose gives an unrelated value, so one side's proof cannot be reflected as the other's.
Digest derive_digest(const std::string& secret, std::string_view purpose,
                     const std::string& transcript) {
  const std::string input = std::string(purpose) + transcript;
  Digest digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data(),
           nullptr) == nullptr) {
    throw_error(sqlstate::kInternalError, "could not compute HMAC-SHA-256");
  }
  return digest;
}

// The client proves first, and the server answers a wrong proof with zeros. So a client without the
// secret receives nothing that is derived from it.
asio::awaitable<void> exchange_proofs(tcp::socket& socket, const std::string& secret,
                                      const std::string& transcript, bool is_client) {
  Digest own_proof = derive_digest(secret, is_client ? "client" : "server", transcript);
  const Digest expected_proof = derive_digest(secret, is_client ? "server" : "client", transcript);
  Digest peer_proof{};
  if (is_client) co_await asio::async_write(socket, asio::buffer(own_proof), use_awaitable);
  co_await asio::async_read(socket, asio::buffer(peer_proof), use_awaitable);
  const bool is_valid =
      CRYPTO_memcmp(peer_proof.data(), expected_proof.data(), peer_proof.size()) == 0;
  if (!is_client) {
    if (!is_valid) own_proof = {};
    co_await asio::async_write(socket, asio::buffer(own_proof), use_awaitable);
  }
  if (!is_valid) {
    throw_error(sqlstate::kInvalidAuthorization,
                "authentication failed: the peer has another cluster secret (mpp.secret_file)");
  }
}

asio::awaitable<void> run_tls_handshake(tcp::socket& socket, TlsSession& tls) {
  std::array<char, 4096> buffer{};
  while (true) {
    const bool is_complete = tls.continue_handshake();
    const std::string ciphertext = tls.take_ciphertext();
    co_await asio::async_write(socket, asio::buffer(ciphertext), use_awaitable);
    if (is_complete) co_return;
    const size_t byte_count = co_await socket.async_read_some(asio::buffer(buffer), use_awaitable);
    tls.add_received_ciphertext({buffer.data(), byte_count});
  }
}

}  // namespace

asio::awaitable<void> connect_socket(tcp::socket& socket, const Endpoint& endpoint) {
  asio::error_code error;
  const auto address = asio::ip::make_address(endpoint.host, error);
  if (!error) {
    co_await socket.async_connect({address, endpoint.port}, use_awaitable);
    co_return;
  }
  // Asio's resolver thread inherits the blocked signals of the network thread.
  tcp::resolver resolver(socket.get_executor());
  const auto addresses =
      co_await resolver.async_resolve(endpoint.host, std::to_string(endpoint.port), use_awaitable);
  co_await asio::async_connect(socket, addresses, use_awaitable);
}

void close_socket(const std::weak_ptr<tcp::socket>& reference) {
  asio::error_code ignored;
  if (const auto socket = reference.lock()) socket->close(ignored);
}

void close_socket_at_deadline(std::weak_ptr<tcp::socket> reference, asio::steady_timer& deadline) {
  deadline.async_wait([reference = std::move(reference)](const asio::error_code& error) {
    if (!error) close_socket(reference);
  });
}

asio::awaitable<HandshakeResult> run_handshake(tcp::socket& socket, const MeshOptions& options,
                                               HandshakeOptions handshake_options) {
  const bool is_client =
      handshake_options.expected_peer_index || options.node_index == kCandidateIndex;
  const Hello own = make_hello(socket, options, handshake_options);
  const std::string own_bytes = serialize(own);
  std::string peer_bytes(own_bytes.size(), '\0');
  co_await asio::async_write(socket, asio::buffer(own_bytes), use_awaitable);
  co_await read_hello(socket, peer_bytes, options.versions);
  const auto peer = deserialize<Hello>(peer_bytes);
  validate_hello(peer, own, handshake_options);

  const std::string transcript = is_client ? own_bytes + peer_bytes : peer_bytes + own_bytes;
  co_await exchange_proofs(socket, options.secret, transcript, is_client);

  HandshakeResult result{.peer_index = peer.node_index, .coordinator = peer.coordinator};
  if (own.is_encryption_required || peer.is_encryption_required) {
    result.tls = std::make_unique<TlsSession>(derive_digest(options.secret, "tlskey", transcript),
                                              is_client);
    co_await run_tls_handshake(socket, *result.tls);
  }
  co_return result;
}

std::shared_ptr<Connection> make_connection(tcp::socket socket, HandshakeResult handshake,
                                            Connection::Callbacks callbacks) {
  auto& io_context = static_cast<asio::io_context&>(socket.get_executor().context());
  const asio::generic::stream_protocol protocol(socket.local_endpoint().protocol());
  return std::make_shared<Connection>(Connection::Socket(io_context, protocol, socket.release()),
                                      std::move(handshake.tls), std::move(callbacks));
}

}  // namespace mpp
