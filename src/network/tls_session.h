#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>

struct ssl_st;

namespace mpp {

using Digest = std::array<unsigned char, 32>;

// One end of a TLS 1.3 session whose ends authenticate each other by a pre-shared key. It works on
// buffers and does no I/O. Not thread-safe. Methods throw Error.
class TlsSession {
 public:
  TlsSession(const Digest& key, bool is_client);

  // Returns true once the handshake is complete. In both cases there may be ciphertext to send.
  bool continue_handshake();
  void add_received_ciphertext(std::string_view ciphertext);
  // Returns the number of bytes that were stored in `plaintext`; 0 if more ciphertext is needed.
  size_t decrypt(std::span<char> plaintext);
  void encrypt(std::string_view plaintext);
  std::string take_ciphertext();

 private:
  // Throws unless `result` of the operation means that it succeeded or needs more input.
  void check_result(int result, std::string_view operation) const;

  Digest key_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace mpp
