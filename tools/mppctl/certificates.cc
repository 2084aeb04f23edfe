#include "mppctl/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "mppctl/files.h"

namespace mppctl {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr char kAuthorityName[] = "pg_mpp cluster";

void check_result(bool is_success) {
  if (!is_success) throw_error("OpenSSL could not create the TLS certificates");
}

const unsigned char* as_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// The curve is P-256, because SCRAM's channel binding does not work with Ed25519 signatures.
Key derive_authority_key(const std::string& secret) {
  constexpr std::string_view kPurpose = "replication authority";
  std::array<unsigned char, 32> scalar{};
  check_result(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    as_bytes(kPurpose), kPurpose.size(), scalar.data(), nullptr) != nullptr);
  // An ECPrivateKey of RFC 5915 in DER: the version, the scalar and the curve's identifier.
  std::string encoding;
  std::string curve;
  check_result(absl::HexStringToBytes("30310201010420", &encoding) &&
               absl::HexStringToBytes("a00a06082a8648ce3d030107", &curve));
  encoding.append(scalar.begin(), scalar.end()).append(curve);
  const unsigned char* input = as_bytes(encoding);
  return {d2i_PrivateKey(EVP_PKEY_EC, nullptr, &input, std::ssize(encoding)), EVP_PKEY_free};
}

bool set_common_name(X509_NAME* name, const char* text) {
  return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_bytes(text), -1, -1, 0) == 1;
}

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string format_alternative_names(const std::vector<std::string>& host_names) {
  return absl::StrJoin(host_names, ",", [](std::string* text, const std::string& name) {
    const std::unique_ptr<ASN1_OCTET_STRING, decltype(&ASN1_OCTET_STRING_free)> address(
        a2i_IPADDRESS(name.c_str()), ASN1_OCTET_STRING_free);
    *text += (address ? "IP:" : "DNS:") + name;
  });
}

Certificate sign_certificate(const char* common_name, const Key& key, const Key& authority_key,
                             const std::vector<std::string>& host_names = {}) {
  Certificate certificate(X509_new(), X509_free);
  const bool is_authority = key == authority_key;
  X509* fields = certificate.get();
  // The validity does not depend on the machines' clocks.
  check_result(certificate && key && authority_key &&
               X509_set_version(fields, X509_VERSION_3) == 1 &&
               ASN1_INTEGER_set(X509_get_serialNumber(fields), is_authority ? 1 : 2) == 1 &&
               ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") == 1 &&
               ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") == 1 &&
               set_common_name(X509_get_subject_name(fields), common_name) &&
               set_common_name(X509_get_issuer_name(fields), kAuthorityName) &&
               X509_set_pubkey(fields, key.get()) == 1 &&
               add_extension(fields, NID_basic_constraints,
                             is_authority ? "critical,CA:TRUE" : "critical,CA:FALSE") &&
               (host_names.empty() || add_extension(fields, NID_subject_alt_name,
                                                    format_alternative_names(host_names))) &&
               X509_sign(fields, authority_key.get(), EVP_sha256()) > 0);
  return certificate;
}

template <typename Write>
std::string capture_output(Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
  check_result(output && write(output.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<size_t>(size)};
}

std::string format_certificate(const Certificate& certificate) {
  return capture_output([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

}  // namespace

Certificates issue_certificates(const std::string& secret,
                                const std::vector<std::string>& host_names) {
  const Key authority_key = derive_authority_key(secret);
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  return {format_certificate(sign_certificate(kAuthorityName, authority_key, authority_key)),
          format_certificate(sign_certificate("postgres", key, authority_key, host_names)),
          capture_output([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr,
                                            nullptr);
          })};
}

}  // namespace mppctl
