#include "cli/page_repairs.h"

#include "base/log.h"
#include "cli/restore_state.h"
#include "postgres/page_checksum.h"
#include "postgres/shared_catalog.h"
#include "postgres/state/state_file.h"
#include "postgres/visibility_map.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

using postgres::ClassRow;
using postgres::PageRepair;
using postgres::SequenceRow;

constexpr size_t kConcurrentScanCount = 16;

using PageConsumer = std::function<void(const PageKey&, const Page&)>;

struct PageScanner {
  SnapshotReader& reader;
  const RestoreContent& content;
  std::set<PageKey>* unchecked_keys;

  // Returns the error unless key can be skipped. The catalog's old rows name dropped forks too.
  [[nodiscard]] Status skip_corrupt_key(const PageKey& key, const Error& error) const {
    if (unchecked_keys != nullptr) {
      log_warning("page_not_checked", {{"key", key}, {"error", error}});
      unchecked_keys->insert(key);
    } else if (std::ranges::count(content.relation_forks, key.get_fork_id(),
                                  &ForkListing::fork_id) > 0) {
      return Failure(error);
    }
    return {};
  }
  // Passes the present pages to consume_page, in the order of keys.
  Task<Status> scan_pages(std::span<const PageKey> keys, const PageConsumer& consume_page,
                          size_t batch_size = kMaxPagesPerRead);
  Task<Status> scan_fork(ForkId fork_id, PageConsumer consume_page);
};

Task<Status> PageScanner::scan_pages(std::span<const PageKey> keys,
                                     const PageConsumer& consume_page, size_t batch_size) {
  while (!keys.empty()) {
    const std::span<const PageKey> batch = keys.first(std::min(keys.size(), batch_size));
    keys = keys.subspan(batch.size());
    const Result<std::vector<PageData>> pages = co_await reader.get_pages(batch);
    if (pages) {
      for (size_t index = 0; index < batch.size(); ++index) {
        const PageData& page = (*pages)[index];
        if (page.is_present) consume_page(batch[index], load<Page>(page.bytes.data()));
      }
    } else if (pages.error().code != ErrorCode::kCorruption) {
      co_return Failure(pages.error());
    } else if (batch.size() > 1) {
      CO_RETURN_IF_ERROR(co_await scan_pages(batch, consume_page, (batch.size() + 1) / 2));
    } else {
      CO_RETURN_IF_ERROR(skip_corrupt_key(batch.front(), pages.error()));
    }
  }
  co_return {};
}

Task<Status> PageScanner::scan_fork(ForkId fork_id, PageConsumer consume_page) {
  const Result<ForkSize> size = co_await reader.get_size(fork_id);
  if (!size) {
    if (size.error().code != ErrorCode::kCorruption) co_return Failure(size.error());
    co_return skip_corrupt_key(make_size_key(fork_id), size.error());
  }
  std::vector<PageKey> keys;
  while (keys.size() < size->block_count) keys.push_back(make_page_key(fork_id, keys.size()));
  co_return co_await scan_pages(keys, consume_page);
}

// Finds the repairs of one database.
class DatabaseCheck {
 public:
  DatabaseCheck(PageScanner& scanner, const RestoreContent& content, RepairScope scope,
                Lsn first_unlogged_lsn, const DirectoryId& directory, ClassCatalog& catalog)
      : scanner_(scanner),
        reader_(scanner.reader),
        content_(content),
        scope_(scope),
        first_unlogged_lsn_(first_unlogged_lsn),
        directory_(directory),
        catalog_(catalog) {}

  Task<Result<std::vector<PageRepair>>> read_repairs() {
    CO_RETURN_IF_ERROR(co_await read_class_catalog());
    CO_RETURN_IF_ERROR(co_await read_first_pages());
    if (scope_ == RepairScope::kLog) CO_RETURN_IF_ERROR(co_await check_catalog_maps());
    if (!sequence_pages_.empty()) CO_RETURN_IF_ERROR(co_await repair_sequences());
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(reader_.get_scheduler(), indexes_.size(), kConcurrentScanCount,
                                  [this](size_t index) { return repair_index(indexes_[index]); }));
    co_return std::move(repairs_);
  }

  // Returns the visibility maps of catalogs with the bits that they have lost.
  [[nodiscard]] const std::vector<PageRepair>& get_catalog_map_repairs() const {
    return catalog_map_repairs_;
  }

 private:
  void add_repair(const PageKey& key, const Page& page) {
    repairs_.push_back({key, Buffer::copy_from(page)});
  }

  Task<Status> read_class_catalog();
  Task<Status> read_first_pages();
  void add_catalog_page(const PageKey& key, Page page);
  Task<Status> check_catalog_maps();
  // Replaces a multixact that has an update by that transaction.
  Task<Status> add_transaction_ids(postgres::heap::TupleHeader& header, std::set<uint32_t>& ids);
  Task<Status> repair_sequences();
  Task<Status> repair_index(postgres::IndexRepair& index);

  PageScanner& scanner_;
  SnapshotReader& reader_;
  const RestoreContent& content_;
  const RepairScope scope_;
  const Lsn first_unlogged_lsn_;
  const DirectoryId directory_;
  // A page's content mostly shows that its row's visibility does not matter.
  ClassCatalog& catalog_;
  std::map<ForkId, Page> sequence_pages_;  // Those that allow unlogged values.
  std::vector<postgres::IndexRepair> indexes_;
  std::map<PageKey, std::vector<BlockNumber>> all_visible_blocks_;  // Of catalogs, by map page.
  std::vector<PageRepair> catalog_map_repairs_;
  std::vector<PageRepair> repairs_;
};

Task<Status> DatabaseCheck::read_class_catalog() {
  const PageKey map_key{postgres::make_relation_map_id(directory_), Fork::kMain, 0};
  CO_ASSIGN_OR_RETURN(const auto map_pages, co_await reader_.get_pages({&map_key, 1}));
  CO_ASSIGN_OR_RETURN(const Buffer map, postgres::decode_state_file(map_pages.front().bytes));
  for (const auto& [oid, number] : postgres::parse_relation_map(map))
    catalog_.mapped_relations.push_back({directory_, number});
  std::optional<ForkId> fork_id = postgres::find_shared_catalog(map, postgres::kClassCatalogOid);
  if (!fork_id) co_return {};
  fork_id->relation.directory = directory_;
  co_return co_await scanner_.scan_fork(*fork_id, [this](const PageKey& key, Page page) {
    add_catalog_page(key, page);
    std::ranges::copy(postgres::parse_class_rows(page, directory_, content_.major_version),
                      std::back_inserter(catalog_.rows));
  });
}

Task<Status> DatabaseCheck::read_first_pages() {
  std::set<PageKey> key_set;
  for (const ClassRow& row : catalog_.rows) {
    // An unlogged sequence restarts, as after any crash.
    if (row.kind == ClassRow::Kind::kBrinGinOrSpgistIndex ||
        (row.kind == ClassRow::Kind::kSequence && row.fork_id.fork == Fork::kMain)) {
      key_set.insert(make_page_key(row.fork_id, 0));
    }
  }
  const std::vector keys(key_set.begin(), key_set.end());
  const PageConsumer check_page = [this](const PageKey& key, const Page& page) {
    if (postgres::allows_unlogged_values(page) &&
        postgres::get_page_lsn(page) >= first_unlogged_lsn_) {
      sequence_pages_[key.get_fork_id()] = page;
    }
    if (postgres::IndexRepair index(key.get_fork_id(), page); index.can_be_damaged())
      indexes_.push_back(std::move(index));
    if (scope_ != RepairScope::kLog) return;
    if (const auto metapage = postgres::include_metadata_in_images(page))
      add_repair(key, *metapage);
  };
  co_return co_await scanner_.scan_pages(keys, check_page);
}

void DatabaseCheck::add_catalog_page(const PageKey& key, Page page) {
  if ((postgres::PageView(page).get_flags() & postgres::kPageAllVisible) != 0 &&
      postgres::get_vm_block(key.block) == 0) {
    all_visible_blocks_[{key.relation, Fork::kVm, 0}].push_back(key.block);
  }
}

// A copy by STRATEGY WAL_LOG keeps the flags of the heap pages, and clears their map. A later image
// of the map hides that, and so does a rewrite without a VACUUM. pg_conversion hardly ever has the
// former, and pg_class the latter.
Task<Status> DatabaseCheck::check_catalog_maps() {
  std::set<ForkId> fork_ids;
  for (const ClassRow& row : catalog_.rows) {
    if (row.oid == postgres::kConversionCatalogOid) fork_ids.insert(row.fork_id);
  }
  for (const ForkId& fork_id : fork_ids) {
    const std::array keys{make_page_key(fork_id, 0)};
    CO_RETURN_IF_ERROR(co_await scanner_.scan_pages(
        keys, std::bind_front(&DatabaseCheck::add_catalog_page, this)));
  }
  std::vector<PageKey> map_keys;
  map_keys.reserve(all_visible_blocks_.size());
  for (const auto& [key, blocks] : all_visible_blocks_) map_keys.push_back(key);
  co_return co_await scanner_.scan_pages(map_keys, [this](const PageKey& key, Page page) {
    const Page stored_page = page;
    for (const BlockNumber block : all_visible_blocks_.at(key))
      postgres::set_vm_bits(page, block, postgres::kVmAllVisible);
    if (page != stored_page) catalog_map_repairs_.push_back({key, Buffer::copy_from(page)});
  });
}

Task<Status> DatabaseCheck::add_transaction_ids(postgres::heap::TupleHeader& header,
                                                std::set<uint32_t>& ids) {
  using namespace postgres::heap;
  if ((header.infomask & (kXmaxIsMulti | kXmaxInvalid | kXmaxLockOnly)) == kXmaxIsMulti) {
    CO_ASSIGN_OR_RETURN(header.xmax,
                        co_await read_updater_id(reader_, content_.state, header.xmax));
    header.infomask &= ~kXmaxIsMulti;
  }
  ids.insert({header.xmin, header.xmax});
  co_return {};
}

Task<Status> DatabaseCheck::repair_sequences() {
  std::set<ForkId> catalog_ids;
  std::set<uint32_t> oids;
  std::set<uint32_t> transaction_ids;
  std::vector<ClassRow> class_rows;
  for (const ClassRow& row : catalog_.rows) {
    if (row.oid == postgres::kSequenceCatalogOid) {
      catalog_ids.insert(row.fork_id);
    } else if (row.kind == ClassRow::Kind::kSequence && sequence_pages_.contains(row.fork_id)) {
      oids.insert(row.oid);
    } else {
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await add_transaction_ids(class_rows.emplace_back(row).header, transaction_ids));
  }
  std::map<ForkId, std::vector<SequenceRow>> catalogs;  // An aborted rewrite can leave a second.
  for (const ForkId& catalog_id : catalog_ids) {
    CO_RETURN_IF_ERROR(
        co_await scanner_.scan_fork(catalog_id, [&](const PageKey& /*key*/, const Page& page) {
          for (const SequenceRow& row : postgres::parse_sequence_rows(page)) {
            if (oids.contains(row.oid)) catalogs[catalog_id].push_back(row);
          }
        }));
    for (SequenceRow& row : catalogs[catalog_id]) {
      CO_RETURN_IF_ERROR(co_await add_transaction_ids(row.header, transaction_ids));
    }
  }
  CO_ASSIGN_OR_RETURN(std::set<uint32_t> committed_ids,
                      co_await read_committed_ids(reader_, std::move(transaction_ids)));
  const postgres::CommitPredicate is_committed = [&](uint32_t id) {
    return committed_ids.contains(id);
  };
  const auto repair_visible_sequences = [&] {
    std::map<uint32_t, postgres::SequenceOptions> options;
    for (const ClassRow& catalog : class_rows) {
      if (!catalog_ids.contains(catalog.fork_id) ||
          !postgres::is_row_visible(is_committed, catalog.header))
        continue;
      for (const SequenceRow& row : catalogs[catalog.fork_id]) {
        if (postgres::is_row_visible(is_committed, row.header)) options[row.oid] = row.options;
      }
    }
    for (const ClassRow& row : class_rows) {
      if (!options.contains(row.oid) || !postgres::is_row_visible(is_committed, row.header))
        continue;
      if (const auto page = sequence_pages_.extract(row.fork_id)) {
        add_repair(make_page_key(row.fork_id, 0),
                   postgres::skip_unlogged_values(page.mapped(), options[row.oid]));
      }
    }
  };
  repair_visible_sequences();
  if (sequence_pages_.empty()) co_return {};
  // A prepared transaction can have given a sequence another file, with other options.
  CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> prepared_ids,
                      co_await read_prepared_ids(reader_, content_.state, content_.state_forks));
  committed_ids.insert(prepared_ids.begin(), prepared_ids.end());
  repair_visible_sequences();
  co_return {};
}

Task<Status> DatabaseCheck::repair_index(postgres::IndexRepair& index) {
  CO_RETURN_IF_ERROR(co_await scanner_.scan_fork(
      index.get_fork_id(),
      [&](const PageKey& key, const Page& page) { index.add_page(key.block, page); }));
  if (scope_ == RepairScope::kLog)
    std::ranges::copy(index.get_posting_pages(), std::back_inserter(repairs_));
  std::vector<PageRepair> repairs = index.list_repairs();
  if (repairs.empty()) co_return {};
  log_warning(index.has_lost_pages() ? "index_invalidated" : "index_repaired",
              {{"fork", index.get_fork_id()},
               {"cause", "CREATE DATABASE with STRATEGY WAL_LOG has not logged all of this index"},
               {"effect", index.has_lost_pages()
                              ? "reads of its lost pages fail until REINDEX"
                              : "a BRIN index has no summaries until VACUUM or REINDEX"}});
  std::ranges::move(repairs, std::back_inserter(repairs_));
  co_return {};
}

Task<Status> add_database_repairs(DatabaseCheck check, std::vector<PageRepair>& repairs,
                                  std::multimap<uint32_t, PageRepair>& catalog_map_repairs) {
  CO_ASSIGN_OR_RETURN(auto database_repairs, co_await check.read_repairs());
  std::ranges::move(database_repairs, std::back_inserter(repairs));
  for (const PageRepair& repair : check.get_catalog_map_repairs())
    catalog_map_repairs.emplace(repair.key.relation.directory.database_oid, repair);
  co_return {};
}

// A standby can have the bits that were not logged, and this server would never log their clearing.
// The keys of catalog_map_repairs are database OIDs. Those pages are last, since they end the
// repair.
Task<Status> add_visibility_maps(PageScanner& scanner,
                                 const std::multimap<uint32_t, PageRepair>& catalog_map_repairs,
                                 std::vector<PageRepair>& repairs) {
  CO_ASSIGN_OR_RETURN(std::vector<ForkId> fork_ids,
                      co_await scanner.reader.list_fork_ids(postgres::ForkScope::kRelations));
  std::erase_if(fork_ids, [&](const ForkId& fork_id) {
    return fork_id.fork != Fork::kVm ||
           !catalog_map_repairs.contains(fork_id.relation.directory.database_oid);
  });
  const PageConsumer add_page = [&](const PageKey& key, const Page& page) {
    if (!postgres::is_page_new(page)) repairs.push_back({key, Buffer::copy_from(page)});
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scanner.reader.get_scheduler(), fork_ids.size(), kConcurrentScanCount,
      [&](size_t index) { return scanner.scan_fork(fork_ids[index], add_page); }));
  for (const auto& [database_oid, repair] : catalog_map_repairs) repairs.push_back(repair);
  co_return {};
}

}  // namespace

Task<Result<std::vector<PageRepair>>> read_page_repairs(SnapshotReader& reader,
                                                        const RestoreContent& content,
                                                        RepairScope scope,
                                                        std::set<PageKey>* unchecked_keys,
                                                        ClassCatalogs& catalogs) {
  PageScanner scanner{reader, content, unchecked_keys};
  // A primary's backup has each sequence as of its checkpoint, after which nextval writes WAL.
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(content.state));
  const Lsn first_unlogged_lsn =
      backup.is_in_archive_recovery ? Lsn{} : content.state.backup_start_lsn + 1;
  std::vector<DirectoryId> directories;
  for (const ForkListing& fork : content.state_forks) {
    const RelationId& relation = fork.fork_id.relation;
    if (relation.relation_number == 0 && relation.directory.database_oid != 0)
      directories.push_back(relation.directory);
  }
  std::vector<PageRepair> repairs;
  std::multimap<uint32_t, PageRepair> catalog_map_repairs;
  const auto check_database = [&](size_t index) {
    return add_database_repairs({scanner, content, scope, first_unlogged_lsn, directories[index],
                                 catalogs[directories[index]]},
                                repairs, catalog_map_repairs);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(reader.get_scheduler(), directories.size(),
                                               kConcurrentScanCount, check_database));
  if (!catalog_map_repairs.empty())
    CO_RETURN_IF_ERROR(co_await add_visibility_maps(scanner, catalog_map_repairs, repairs));
  co_return repairs;
}

Status write_page_repairs(const postgres::DataDirectoryWriter& writer,
                          std::span<const PageRepair> repairs, const RestoreContent& content) {
  for (const auto& [key, repaired_page] : repairs) {
    Bytes page(repaired_page);
    if (content.checksums) postgres::set_page_checksums(key.block, page);
    RETURN_IF_ERROR(writer.write_pages(key, page));
    if (key.fork == Fork::kInit && !content.saved_relations.contains(key.relation))
      RETURN_IF_ERROR(writer.write_pages({key.relation, Fork::kMain, key.block}, page));
  }
  return {};
}

}  // namespace pagestore
