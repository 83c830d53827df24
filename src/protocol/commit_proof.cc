#include "protocol/commit_proof.h"

#include <openssl/sha.h>

#include <array>

namespace pagestore {

// The input has a fixed length and the digest is truncated, so it needs no HMAC.
CommitProof make_commit_proof(uint64_t proof_key, const LogPosition& position) {
  const std::array input{proof_key, position.epoch, position.index, position.lsn.value};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  CHECK(SHA256(reinterpret_cast<const uint8_t*>(input.data()), sizeof(input), digest.data()) !=
        nullptr);
  return {position, load<uint64_t>(digest.data())};
}

}  // namespace pagestore
