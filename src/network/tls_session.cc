#include "network/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"

namespace mpp {
namespace {

constexpr std::string_view kKeyIdentity = "pg_mpp";

[[noreturn]] void throw_tls_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw_error(sqlstate::kConnectionFailure, "TLS {} failed: {}", operation,
              reason != nullptr ? reason : "the peer closed the session");
}

unsigned copy_key(SSL* ssl, const char* /*identity*/, unsigned char* output, unsigned capacity) {
  const auto& key = *static_cast<const Digest*>(SSL_get_app_data(ssl));
  if (capacity < key.size()) return 0;
  std::ranges::copy(key, output);
  return key.size();
}

unsigned copy_identity_and_key(SSL* ssl, const char* /*hint*/, char* identity,
                               unsigned identity_capacity, unsigned char* output,
                               unsigned capacity) {
  if (identity_capacity <= kKeyIdentity.size()) return 0;
  identity[kKeyIdentity.copy(identity, kKeyIdentity.size())] = '\0';
  return copy_key(ssl, identity, output, capacity);
}

SSL_CTX* create_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1) {
    throw_tls_error("initialization");
  }
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_psk_client_callback(context, copy_identity_and_key);
  SSL_CTX_set_psk_server_callback(context, copy_key);
  return context;
}

SSL* create_ssl() {
  static SSL_CTX* const context = create_context();
  SSL* ssl = SSL_new(context);
  if (ssl == nullptr) throw_tls_error("initialization");
  return ssl;
}

}  // namespace

TlsSession::TlsSession(const Digest& key, bool is_client)
    : key_(key), ssl_(create_ssl(), SSL_free) {
  SSL_set_app_data(ssl_.get(), &key_);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  // A handshake without the key fails: the server has no certificate, and the client trusts none.
  if (is_client) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  (is_client ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

void TlsSession::check_result(int result, std::string_view operation) const {
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    throw_tls_error(operation);
  }
}

bool TlsSession::continue_handshake() {
  const int result = SSL_do_handshake(ssl_.get());
  check_result(result, "handshake");
  return result == 1;
}

void TlsSession::add_received_ciphertext(std::string_view ciphertext) {
  size_t byte_count = 0;
  if (!ciphertext.empty() && BIO_write_ex(SSL_get_rbio(ssl_.get()), ciphertext.data(),
                                          ciphertext.size(), &byte_count) != 1) {
    throw_tls_error("buffering");
  }
}

size_t TlsSession::decrypt(std::span<char> plaintext) {
  size_t byte_count = 0;
  check_result(SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count),
               "decryption");
  return byte_count;
}

void TlsSession::encrypt(std::string_view plaintext) {
  size_t byte_count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    throw_tls_error("encryption");
  }
}

std::string TlsSession::take_ciphertext() {
  BIO* output = SSL_get_wbio(ssl_.get());
  std::string ciphertext(BIO_ctrl_pending(output), '\0');
  size_t byte_count = 0;
  BIO_read_ex(output, ciphertext.data(), ciphertext.size(), &byte_count);
  return ciphertext;
}

}  // namespace mpp
