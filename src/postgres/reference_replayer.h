// Single-process replay of a WAL stream: the expected result of every read.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/page_key.h"
#include "base/result.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_cursor.h"

namespace pagestore::reference {

// Holds every page and applies each record eagerly, as stock recovery does. Shares the
// decoder and the redo functions with the cluster, and nothing else. The const methods may be
// called concurrently.
class ReferenceReplayer {
 public:
  // For each directory, those that have received its files, directly or through other copies.
  using DirectoryCopies = std::map<DirectoryId, std::set<DirectoryId>>;

  struct Options {
    // Compare each redo result with the record's wal_consistency_checking image, if it has one.
    bool checks_verification_images = true;
    // The start of the range of relations, which are ordered by number and then by directory.
    RelationId first_relation;
    size_t max_page_count = SIZE_MAX;  // See limit_page_count.
    // Those of an earlier replay of the same log. Without them, a range consists of whole numbers.
    std::optional<DirectoryCopies> directory_copies;
    // If set, a change of a referenced block or state page for which it returns false only extends
    // the fork. Such a page is unspecified, and so is its slot in the free space map.
    std::function<bool(const PageKey&)> is_page_selected;
  };

  ReferenceReplayer();
  explicit ReferenceReplayer(const Options& options);
  ~ReferenceReplayer();

  // Creates the fork if it is missing, and sets its length.
  void import_fork_size(const ForkId& fork_id, BlockNumber block_count);
  // Stores the page. Creates and extends its fork as necessary.
  void import_page(const PageKey& key, const Page& page);

  // Stands for a page whose content at lsn is not available. get_page fails until its next base.
  // For a key of an FSM fork, which may be the size key, see is_fork_unknown instead.
  void import_unknown_key(const PageKey& key, Lsn lsn);

  // Applies the records of chunk (see wal_decoder.h) whose end LSN is <= until_lsn, and returns the
  // cursor after the last of them. Skips records that an earlier call has applied, so the same
  // chunk can be passed again with a larger until_lsn. Returns kInvalidWal for an invalid chunk,
  // and kCorruption if redo is impossible or differs from a verification image.
  Result<postgres::WalCursor> apply_chunk(const postgres::WalCursor& cursor, ByteSpan chunk,
                                          Lsn until_lsn = kMaxLsn);

  // If more than max_page_count pages are stored, lowers the end of the range of relations, but
  // keeps at least one relation and those from which it is copied. Returns the first relation above
  // the range, if there is one. Relations with different numbers never depend on each other.
  // Moves the remaining excess to a temporary file. The methods above also call this.
  std::optional<RelationId> limit_page_count();
  // Returns kIoError if that file has failed. The pages are unspecified then.
  Status get_file_status() const;
  [[nodiscard]] bool is_in_range(const RelationId& relation) const;
  [[nodiscard]] const DirectoryCopies& get_directory_copies() const;

  // Returns the existing forks of scope and of the range in ascending order.
  [[nodiscard]] std::vector<ForkId> list_forks(
      postgres::ForkScope scope = postgres::ForkScope::kRelations) const;
  // Returns the length in blocks, or nullopt if the fork does not exist.
  [[nodiscard]] std::optional<BlockNumber> get_fork_size(const ForkId& fork_id) const;
  // Returns true for an FSM fork that has had an unknown key, or a slot update from an unknown
  // page, since its relation was created. Its existence, size and pages are then unspecified.
  [[nodiscard]] bool is_fork_unknown(const ForkId& fork_id) const;
  // Returns zeros for an absent page. Returns kCorruption if a change needed the page while it was
  // missing, and no base change, truncation or drop has followed. Returns kIoError if the
  // temporary file is unreadable.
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
