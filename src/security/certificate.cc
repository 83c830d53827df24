#include "security/certificate.h"

#include <arpa/inet.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/quote.h"

namespace pagestore {
namespace {

// A certificate starts this early, for machines whose clock is behind.
constexpr long kClockSkewSeconds = 3600;
constexpr size_t kMaxDnsNameBytes = 253;

using Extensions = std::vector<std::pair<int, std::string>>;

uint64_t generate_serial_number() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return load<uint64_t>(bytes.data()) >> 1;
}

// Signs with the new key if issuer is nullptr. A node's name is its organizational unit, because
// the JSON gateway of an etcd with authentication refuses a client that has a common name.
Result<CertifiedKey> create_certificate(const CertifiedKey* issuer, const std::string& name,
                                        const Extensions& extensions,
                                        std::chrono::seconds lifetime) {
  CertifiedKey result{OpenSslPtr<X509>(X509_new()),
                      Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), OpenSslDeleter())};
  const int name_field = issuer == nullptr ? NID_commonName : NID_organizationalUnitName;
  if (issuer == nullptr) issuer = &result;
  X509* certificate = result.certificate.get();
  bool is_valid =
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_serial_number()) == 1 &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), lifetime.count()) != nullptr &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), name_field, MBSTRING_UTF8,
                                 to_bytes(name).data(), static_cast<int>(name.size()), -1,
                                 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) == 1 &&
      X509_set_pubkey(certificate, result.key.get()) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
    is_valid = is_valid && extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
    X509_EXTENSION_free(extension);
  }
  if (is_valid && X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0) return result;
  return make_error(ErrorCode::kInvalidArgument, "cannot create a certificate for {}: {}",
                    quote_text(name), take_openssl_error());
}

Result<std::string> format_alternative_name(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("-._*").find(character) != std::string_view::npos;
  };
  if (!host.empty() && host.size() <= kMaxDnsNameBytes && std::ranges::all_of(host, is_allowed)) {
    return "DNS:" + host;
  }
  return make_error(ErrorCode::kInvalidArgument, "host {} is not a DNS name or an IP address",
                    quote_text(host));
}

}  // namespace

CertifiedKey create_authority_certificate(std::chrono::seconds lifetime) {
  // Distinct names let a file hold two authorities while one replaces the other.
  return create_certificate(nullptr, fmt::format("pagestore CA {:016x}", generate_serial_number()),
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign"},
                             {NID_subject_key_identifier, "hash"}},
                            lifetime)
      .value();
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& name,
                                       const std::vector<std::string>& hosts,
                                       std::chrono::seconds lifetime) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    ASSIGN_OR_RETURN(names.emplace_back(), format_alternative_name(host));
  }
  return create_certificate(&authority, name,
                            {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_key_usage, "critical,digitalSignature"},
                             {NID_ext_key_usage, "serverAuth,clientAuth"},
                             {NID_authority_key_identifier, "keyid"},
                             {NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))}},
                            lifetime);
}

}  // namespace pagestore
