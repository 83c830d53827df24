#pragma once

#include "net/temporary_directory.h"
#include "security/authority.h"

namespace pagestore {

// An authority and one node's credentials in a temporary directory, for tests and benchmarks.
class TemporaryCredentials {
 public:
  explicit TemporaryCredentials(const std::string& host = "127.0.0.1") {
    CHECK(authority_.create());
    CHECK(authority_.issue_node_credentials("node", {host}, kLifetime, get_path() + "/node"));
  }

  [[nodiscard]] std::string get_path() const { return directory_.get_path(); }
  [[nodiscard]] CredentialsPtr load_node() const {
    return Credentials::load_node(get_path() + "/node").value();
  }
  [[nodiscard]] CredentialsPtr create_client(Identity identity) const {
    const std::string token = authority_.issue_token(std::move(identity), kLifetime).value();
    return Credentials::load_client({.ca_file = get_path() + "/" + kCaFileName, .token = token})
        .value();
  }

 private:
  static constexpr std::chrono::days kLifetime{1};

  TemporaryDirectory directory_;
  Authority authority_{directory_.get_path()};
};

}  // namespace pagestore
