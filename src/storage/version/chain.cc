#include "storage/version/chain.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

size_t count_payload_bytes(const Chain& chain) {
  size_t byte_count = 0;
  for (const Piece& piece : chain.pieces) byte_count += piece.payload.size();
  return byte_count;
}

size_t count_buffer_bytes(const Chain& chain) {
  size_t byte_count = 0;
  for (const Buffer& buffer : chain.buffers) byte_count += buffer.size();
  return byte_count;
}

}  // namespace

void finish_chain(Chain& chain) {
  std::vector<Piece>& pieces = chain.pieces;
  std::erase_if(pieces, [&](const Piece& piece) { return piece.lsn <= chain.after_lsn; });
  if (chain.base_piece) pieces.push_back(*chain.base_piece);
  std::reverse(pieces.begin(), pieces.end());
  const auto is_out_of_order = [](const Piece& left, const Piece& right) {
    return left.lsn >= right.lsn;
  };
  if (std::adjacent_find(pieces.begin(), pieces.end(), is_out_of_order) == pieces.end()) return;
  // Layers that overlap during an import hold equal pieces.
  std::sort(pieces.begin(), pieces.end(),
            [](const Piece& left, const Piece& right) { return left.lsn < right.lsn; });
  pieces.erase(std::unique(pieces.begin(), pieces.end(), is_out_of_order), pieces.end());
}

void detach_payloads(Chain& chain) {
  Bytes payloads;
  payloads.reserve(count_payload_bytes(chain));
  for (const Piece& piece : chain.pieces) payloads.append(piece.payload);
  chain.buffers = {Buffer(std::move(payloads))};
  const uint8_t* address = chain.buffers.front().data();
  for (Piece& piece : chain.pieces) {
    piece.payload = {address, piece.payload.size()};
    address += piece.payload.size();
  }
  if (chain.base_piece) chain.base_piece = chain.pieces.front();
}

void release_sparse_blocks(Chain& chain) {
  if (!chain.buffers.empty() && count_buffer_bytes(chain) > 2 * count_payload_bytes(chain)) {
    detach_payloads(chain);
  }
}

size_t count_owned_bytes(const Chain& chain) {
  return chain.pieces.capacity() * sizeof(Piece) + count_buffer_bytes(chain);
}

Result<std::shared_ptr<Value>> make_initial_value(const PageKey& key, const Chain& chain) {
  if (!chain.base_value) {
    auto value = std::make_shared_for_overwrite<Value>();
    if (chain.barrier) value->history_start_lsn = chain.barrier->lsn - 1;
    return value;
  }
  auto value = std::make_shared<Value>(*chain.base_value);
  if (!is_intact(*value)) {
    return make_error(ErrorCode::kCorruption, "page in memory fails its CRC: key={} lsn={}", key,
                      chain.after_lsn);
  }
  return value;
}

Result<ValuePtr> replay_chain(const PageKey& key, const Chain& chain) {
  ASSIGN_OR_RETURN(std::shared_ptr<Value> value, make_initial_value(key, chain));
  if (!chain.pieces.empty()) RETURN_IF_ERROR(apply_pieces(chain.pieces, *value));
  seal_value(*value);
  return value;
}

}  // namespace pagestore::storage
