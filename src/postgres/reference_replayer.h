// Single-process replay of a WAL stream: the expected result of every read.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/page_key.h"
#include "base/result.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_cursor.h"

namespace pagestore::reference {

// Holds every page in memory and applies each record eagerly, as stock recovery does. Shares the
// decoder and the redo functions with the cluster, and nothing else. The const methods may be
// called concurrently.
class ReferenceReplayer {
 public:
  struct Options {
    // Compare each redo result with the record's wal_consistency_checking image, if it has one.
    bool checks_verification_images = true;
    // Relations with a lower number are ignored. See limit_page_count.
    uint32_t first_relation_number = 0;
    // If set, a change of a referenced block for which it returns false only extends the fork. Such
    // a page is unspecified, and so is its slot in the free space map.
    std::function<bool(const PageKey&)> is_page_selected;
  };

  ReferenceReplayer();
  explicit ReferenceReplayer(const Options& options);
  ~ReferenceReplayer();

  // Creates the fork if it is missing, and sets its length.
  void import_fork_size(const ForkId& fork_id, BlockNumber block_count);
  // Stores the page. Creates and extends its fork as necessary.
  void import_page(const PageKey& key, const Page& page);

  // Applies the records of chunk (see wal_decoder.h) whose end LSN is <= until_lsn, and returns the
  // cursor after the last of them. Skips records that an earlier call has applied, so the same
  // chunk can be passed again with a larger until_lsn. Returns kInvalidWal for an invalid chunk,
  // and kCorruption if redo is impossible or differs from a verification image.
  Result<postgres::WalCursor> apply_chunk(const postgres::WalCursor& cursor, ByteSpan chunk,
                                          Lsn until_lsn = kMaxLsn);

  // If more than max_page_count pages are stored, discards the relations with the highest numbers
  // and ignores those numbers from then on, but keeps at least one number. Returns the highest
  // number that is not ignored. Relations with different numbers never depend on each other.
  uint32_t limit_page_count(size_t max_page_count);

  // Returns the existing forks of scope in ascending order.
  [[nodiscard]] std::vector<ForkId> list_forks(
      postgres::ForkScope scope = postgres::ForkScope::kRelations) const;
  // Returns the length in blocks, or nullopt if the fork does not exist.
  [[nodiscard]] std::optional<BlockNumber> get_fork_size(const ForkId& fork_id) const;
  // Returns zeros for an absent page. Returns kCorruption if a change needed the page while it was
  // missing, and no base change, truncation or drop has followed.
  [[nodiscard]] Result<Page> get_page(const PageKey& key) const;

  // Returns, by record type ("Heap/INSERT"), the number of records that changed a page.
  [[nodiscard]] std::map<std::string, uint64_t> get_record_counts() const;
  // As get_record_counts, but only records for which redo ran on a page without an applied image.
  [[nodiscard]] std::map<std::string, uint64_t> get_redo_counts() const;
  // Returns the number of verification images that were compared.
  [[nodiscard]] uint64_t get_verified_image_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pagestore::reference
