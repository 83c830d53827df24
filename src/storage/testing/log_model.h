// A log of pieces, and the expected value of each key at each LSN.
#pragma once

#include <map>

#include "storage/testing/piece_factory.h"
#include "storage/value.h"

namespace pagestore::storage::testing {

constexpr uint64_t kLsnStep = 8;

// A dependent piece that writes content to its page delay_step_count records after its own LSN. The
// log entry has that many more records.
inline OwnedPiece make_candidate(const PageKey& key, uint64_t content, uint64_t delay_step_count) {
  return {PieceKind::kFsmCandidate, key, encode(std::vector{content, delay_step_count})};
}

// The counterpart of ShardStoreHost::apply_dependent_pieces for make_candidate.
inline Status apply_test_pieces(std::span<const Piece> pieces, Lsn lsn, Value& value) {
  for (const Piece& piece : pieces) {
    if (piece.kind != PieceKind::kFsmCandidate) {
      RETURN_IF_ERROR(apply_pieces({&piece, 1}, value));
      continue;
    }
    ByteReader reader(piece.payload.subspan(1));
    const uint64_t content = reader.read_varint();
    if (piece.lsn + reader.read_varint() * kLsnStep > lsn) continue;
    if (!value.page) value.page = make_page(0);
    (*value.page)[kContentOffset + content % 256] += 1 + (content >> 8) % 255;
  }
  return {};
}

class LogModel {
 public:
  struct Entry {
    LogPosition position;
    std::vector<OwnedPiece> pieces;
  };

  // Gives each piece its own LSN, and returns the LSN of the entry's end.
  Lsn append_entry(std::vector<OwnedPiece> pieces, uint64_t trailing_step_count = 0) {
    Lsn lsn = get_position().lsn;
    for (OwnedPiece& piece : pieces) piece.lsn = lsn = lsn + kLsnStep;
    add_entry(std::move(pieces), lsn + trailing_step_count * kLsnStep);
    return get_position().lsn;
  }
  // The position's LSN stays 0 unless is_last.
  void append_import(std::vector<OwnedPiece> pieces, Lsn lsn, bool is_last) {
    for (OwnedPiece& piece : pieces) piece.lsn = lsn;
    add_entry(std::move(pieces), is_last ? lsn : Lsn{});
  }
  // The pieces keep their LSNs.
  void add_entry(std::vector<OwnedPiece> pieces, Lsn end_lsn) {
    for (const OwnedPiece& piece : pieces) {
      (is_barrier(piece.kind) ? barriers_ : histories_[piece.key]).push_back(piece);
    }
    entries_.push_back({{1, entries_.size() + 1, end_lsn}, std::move(pieces)});
  }

  // Returns the log of a branch at lsn, whose first entry stands for the pieces up to there.
  [[nodiscard]] LogModel create_branch(Lsn lsn) const {
    std::vector<OwnedPiece> pieces;
    for (const Entry& entry : entries_) {
      std::ranges::copy_if(entry.pieces, std::back_inserter(pieces),
                           [&](const OwnedPiece& piece) { return piece.lsn <= lsn; });
    }
    LogModel branch;
    branch.add_entry(std::move(pieces), lsn);
    return branch;
  }

  [[nodiscard]] LogPosition get_position() const {
    return entries_.empty() ? LogPosition{} : entries_.back().position;
  }
  // index starts at 1.
  [[nodiscard]] const Entry& get_entry(uint64_t index) const { return entries_[index - 1]; }

  // Replays the key from its last barrier or base piece.
  [[nodiscard]] Result<Value> compute_value(const PageKey& key, Lsn lsn) const {
    const OwnedPiece* const barrier = find_barrier(key, lsn);
    std::vector<Piece> pieces;
    if (const auto history = histories_.find(key); history != histories_.end()) {
      for (const OwnedPiece& piece : history->second) {
        if (piece.lsn > lsn || (barrier != nullptr && piece.lsn < barrier->lsn)) continue;
        if (is_base(piece.kind)) pieces.clear();
        pieces.push_back(piece.get_piece());
      }
    }
    Value value;
    if (barrier != nullptr && barrier->kind == PieceKind::kCopyDirectory) {
      PageKey source_key = key;
      source_key.relation.directory = *decode<DirectoryId>(barrier->payload);
      ASSIGN_OR_RETURN(value, compute_value(source_key, barrier->lsn));
      value.fsm_update.reset();
    }
    if (barrier != nullptr) value.history_start_lsn = barrier->lsn - 1;
    RETURN_IF_ERROR(is_dependent(key) ? apply_test_pieces(pieces, lsn, value)
                                      : apply_pieces(pieces, value));
    seal_value(value);
    return value;
  }

 private:
  [[nodiscard]] const OwnedPiece* find_barrier(const PageKey& key, Lsn lsn) const {
    for (auto barrier = barriers_.rbegin(); barrier != barriers_.rend(); ++barrier) {
      const PageKey& target = barrier->key;
      if (barrier->lsn > lsn || target.relation.directory != key.relation.directory) continue;
      if (barrier->kind >= PieceKind::kDropDirectory) return &*barrier;
      if (target.relation != key.relation) continue;
      if (barrier->kind == PieceKind::kDropRelation ||
          (target.fork == key.fork && !key.is_size_key() && key.block >= target.block)) {
        return &*barrier;
      }
    }
    return nullptr;
  }

  std::vector<Entry> entries_;
  std::map<PageKey, std::vector<OwnedPiece>> histories_;
  std::vector<OwnedPiece> barriers_;
};

}  // namespace pagestore::storage::testing
