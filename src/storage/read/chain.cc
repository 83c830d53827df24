#include "storage/read/chain.h"

#include <algorithm>

namespace pagestore::storage {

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
  for (const Piece& piece : chain.pieces) payloads.append(piece.payload);
  chain.buffers = {Buffer(std::move(payloads))};
  const uint8_t* address = chain.buffers.front().data();
  for (Piece& piece : chain.pieces) {
    piece.payload = {address, piece.payload.size()};
    address += piece.payload.size();
  }
  if (chain.base_piece) chain.base_piece = chain.pieces.front();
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
