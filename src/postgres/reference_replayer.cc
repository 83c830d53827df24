#include "postgres/reference_replayer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "postgres/block_change.h"
#include "postgres/free_space_map.h"
#include "postgres/redo/consistency_mask.h"
#include "postgres/reference_page_file.h"
#include "postgres/state/state_redo.h"
#include "postgres/visibility_map.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_version.h"

namespace pagestore::reference {
namespace {

using postgres::BlockChange;
using postgres::DecodedRecord;
using postgres::WalCursor;

struct StoredPage {
  Page bytes{};
  // The end of the first record that needed the page while it was missing; 0 if there is none.
  Lsn failed_lsn;
  bool is_unknown = false;  // failed_lsn is that of import_unknown_key.
};

struct StoredFork {
  [[nodiscard]] size_t count_pages() const { return pages.size() + spilled_pages.size(); }

  void shorten(BlockNumber max_block_count) {
    block_count = std::min(block_count, max_block_count);
    const auto is_removed = [&](const auto& entry) { return entry.first >= max_block_count; };
    absl::erase_if(pages, is_removed);
    absl::erase_if(spilled_pages, is_removed);
  }

  BlockNumber block_count = 0;
  // A fork that is only referenced by failed changes does not exist.
  bool exists = false;
  bool is_unknown = false;
  absl::flat_hash_map<BlockNumber, std::unique_ptr<StoredPage>> pages;
  absl::flat_hash_map<BlockNumber, PageFile::SlotPtr> spilled_pages;  // Those that pages lacks.
};

// Indexed by resource manager and the high half of info.
using TypeCounts = std::array<std::array<uint64_t, 16>, postgres::kResourceManagerCount>;

std::map<std::string, uint64_t> name_counts(const TypeCounts& counts, uint16_t major_version) {
  std::map<std::string, uint64_t> named_counts;
  for (size_t manager = 0; manager < counts.size(); ++manager) {
    for (size_t type = 0; type < counts[manager].size(); ++type) {
      if (counts[manager][type] == 0) continue;
      named_counts[postgres::get_record_type_name(major_version, manager, type << 4)] +=
          counts[manager][type];
    }
  }
  return named_counts;
}

std::pair<uint32_t, DirectoryId> get_order_key(const RelationId& relation) {
  return {relation.relation_number, relation.directory};
}

}  // namespace

struct ReferenceReplayer::State {
  StoredFork& create_fork(const ForkId& fork_id) {
    StoredFork& fork = forks[fork_id];
    fork.exists = true;
    return fork;
  }

  StoredFork* find_fork(const ForkId& fork_id) {
    const auto entry = forks.find(fork_id);
    return entry == forks.end() || !entry->second.exists ? nullptr : &entry->second;
  }

  [[nodiscard]] bool is_in_range(const RelationId& relation) const {
    return get_order_key(relation) >= get_order_key(options.first_relation) &&
           (!end_relation || get_order_key(relation) < get_order_key(*end_relation));
  }

  // Returns true if relation is in the range, or is copied to one that is.
  [[nodiscard]] bool is_selected(const RelationId& relation) const {
    if (is_in_range(relation)) return true;
    const uint32_t number = relation.relation_number;
    const bool is_at_boundary = number == options.first_relation.relation_number ||
                                (end_relation && number == end_relation->relation_number);
    if (!is_at_boundary || !options.directory_copies) return false;
    const auto copies = options.directory_copies->find(relation.directory);
    return copies != options.directory_copies->end() &&
           std::ranges::any_of(copies->second, [&](const DirectoryId& directory) {
             return is_in_range({directory, number});
           });
  }

  [[nodiscard]] bool is_page_selected(const PageKey& key) const {
    return !options.is_page_selected || options.is_page_selected(key);
  }

  // Creates or loads the page, and extends the fork to include it if extends_fork.
  StoredPage& load_page(StoredFork& fork, BlockNumber block, bool extends_fork = true) {
    if (extends_fork) fork.block_count = std::max(fork.block_count, block + 1);
    std::unique_ptr<StoredPage>& page = fork.pages[block];
    if (page != nullptr) return *page;
    page = std::make_unique<StoredPage>();
    ++loaded_page_count;
    if (const auto spilled = fork.spilled_pages.extract(block); spilled && file_status) {
      file_status = page_file.read_page(*spilled.mapped(), page->bytes);
    }
    return *page;
  }

  [[nodiscard]] bool is_limit_due() const {
    return loaded_page_count > options.max_page_count / 16;
  }

  // Creates the fork and extends it to include the page. Pages that are not selected share one.
  Page& get_or_create_page(const PageKey& key) {
    StoredFork& fork = create_fork(key.get_fork_id());
    if (is_page_selected(key)) return load_page(fork, key.block).bytes;
    fork.block_count = std::max(fork.block_count, key.block + 1);
    return unselected_page;
  }

  Status apply_block(const BlockChange& change, const postgres::BlockEffect& effect,
                     const postgres::RecordEffects& effects);
  Status apply_state(const postgres::StateEffects& state, Lsn end_lsn);
  Status apply_record(const WalCursor& cursor, const DecodedRecord& decoded);
  void truncate_vm(const postgres::Truncation& truncation);
  void truncate_fsm(const postgres::Truncation& truncation);
  void truncate_relation(const postgres::Truncation& truncation);
  void drop_directory(const DirectoryId& directory);
  void copy_directory(const postgres::DirectoryCopy& copy);
  Status spill_excess_pages();

  Options options;
  postgres::WalDecoder decoder;
  PageFile page_file;
  Status file_status;
  size_t loaded_page_count = 0;  // Since the last call of limit_page_count.
  absl::flat_hash_map<ForkId, StoredFork> forks;
  Page unselected_page{};
  std::optional<RelationId> end_relation;  // Exclusive.
  DirectoryCopies directory_copies;
  Lsn applied_lsn;
  uint16_t major_version = 0;
  TypeCounts record_counts{};
  TypeCounts redo_counts{};
  uint64_t verified_image_count = 0;
};

Status ReferenceReplayer::State::apply_block(const BlockChange& change,
                                             const postgres::BlockEffect& effect,
                                             const postgres::RecordEffects& effects) {
  const PageKey& key = change.block.key;
  if (!is_selected(key.relation)) return {};
  StoredFork& fork = forks[key.get_fork_id()];
  fork.exists |= effect.extends_fork;
  if (!is_page_selected(key)) {
    if (effect.extends_fork) fork.block_count = std::max(fork.block_count, key.block + 1);
    return {};
  }
  StoredPage& page = load_page(fork, key.block, effect.extends_fork);
  if (effect.is_base) {
    page.failed_lsn = {};
    page.is_unknown = false;
  }
  if (page.is_unknown && effects.fsm_candidate == key) {
    forks[{key.relation, Fork::kFsm}].is_unknown = true;
  }
  if (page.failed_lsn.value != 0) return {};

  const Result<postgres::RedoResult> result = postgres::redo_block(change, page.bytes);
  if (!result) {
    page.failed_lsn = change.end_lsn;
    if (result.error().code == ErrorCode::kNotFound) return {};
    return Failure(result.error());
  }
  if (options.checks_verification_images && postgres::has_verification_image(change)) {
    RETURN_IF_ERROR(postgres::check_verification_image(change, page.bytes));
    ++verified_image_count;
  }
  if (result->fsm_value) {
    // The router relies on this, and the reference does not.
    CHECK(effects.fsm_candidate == key, "key={} end_lsn={}", key, change.end_lsn);
    StoredFork& fsm = create_fork({key.relation, Fork::kFsm});
    postgres::set_fsm_leaf_slot(load_page(fsm, postgres::get_fsm_leaf_block(key.block)).bytes,
                                key.block, *result->fsm_value);
  }
  return {};
}

Status ReferenceReplayer::State::apply_state(const postgres::StateEffects& state, Lsn end_lsn) {
  for (size_t index = 0; index < state.changes.size(); ++index) {
    const PageKey& key = state.changes[index].key;
    if (!is_selected(key.relation)) continue;
    Page& page = get_or_create_page(key);
    if (!is_page_selected(key)) continue;
    Bytes buffer;
    RETURN_IF_ERROR(
        postgres::redo_block(postgres::make_state_change(state, index, end_lsn, buffer), page));
  }
  if (state.dropped_relation) forks.erase({*state.dropped_relation, Fork::kMain});
  return {};
}

void ReferenceReplayer::State::truncate_vm(const postgres::Truncation& truncation) {
  StoredFork* fork = find_fork({truncation.relation, Fork::kVm});
  const BlockNumber heap_block_count = truncation.heap_block_count;
  const BlockNumber tail_block = postgres::get_vm_block(heap_block_count);
  if (fork == nullptr || tail_block >= fork->block_count) return;
  postgres::clear_vm_tail(get_or_create_page({truncation.relation, Fork::kVm, tail_block}),
                          heap_block_count);
  fork->shorten(postgres::get_truncated_vm_length(heap_block_count));
}

void ReferenceReplayer::State::truncate_fsm(const postgres::Truncation& truncation) {
  StoredFork* fork = find_fork({truncation.relation, Fork::kFsm});
  const BlockNumber heap_block_count = truncation.heap_block_count;
  const BlockNumber leaf_block = postgres::get_fsm_leaf_block(heap_block_count);
  if (fork == nullptr || leaf_block >= fork->block_count) return;
  Page& leaf = get_or_create_page({truncation.relation, Fork::kFsm, leaf_block});
  postgres::clear_fsm_leaf_tail(leaf, heap_block_count);
  const BlockNumber block_count = postgres::get_truncated_fsm_length(heap_block_count);
  uint8_t child_value = leaf_block < block_count ? postgres::get_fsm_root_value(leaf) : 0;
  fork->shorten(block_count);
  for (const BlockNumber block :
       {postgres::get_fsm_middle_block(heap_block_count), postgres::kFsmRootBlock}) {
    Page& page = get_or_create_page({truncation.relation, Fork::kFsm, block});
    postgres::truncate_fsm_upper_page(page, block, heap_block_count, child_value);
    child_value = postgres::get_fsm_root_value(page);
  }
}

void ReferenceReplayer::State::truncate_relation(const postgres::Truncation& truncation) {
  StoredFork& main_fork = create_fork({truncation.relation, Fork::kMain});
  if (truncation.truncates_main) main_fork.shorten(truncation.heap_block_count);
  if (truncation.truncates_vm) truncate_vm(truncation);
  if (truncation.truncates_fsm) truncate_fsm(truncation);
}

void ReferenceReplayer::State::drop_directory(const DirectoryId& directory) {
  absl::erase_if(forks,
                 [&](const auto& entry) { return entry.first.relation.directory == directory; });
}

void ReferenceReplayer::State::copy_directory(const postgres::DirectoryCopy& copy) {
  drop_directory(copy.destination);
  directory_copies[copy.source].insert(copy.destination);
  for (auto& [source, destinations] : directory_copies) {
    if (destinations.contains(copy.source)) destinations.insert(copy.destination);
  }
  std::vector<std::pair<ForkId, StoredFork>> copies;
  for (const auto& [fork_id, fork] : forks) {
    if (fork_id.relation.directory != copy.source) continue;
    StoredFork fork_copy{.block_count = fork.block_count,
                         .exists = fork.exists,
                         .is_unknown = fork.is_unknown,
                         .spilled_pages = fork.spilled_pages};
    for (const auto& [block, page] : fork.pages) {
      fork_copy.pages[block] = std::make_unique<StoredPage>(*page);
    }
    copies.emplace_back(ForkId{{copy.destination, fork_id.relation.relation_number}, fork_id.fork},
                        std::move(fork_copy));
  }
  for (auto& [fork_id, fork] : copies) forks[fork_id] = std::move(fork);
}

Status ReferenceReplayer::State::spill_excess_pages() {
  size_t page_count = 0;
  for (const auto& [fork_id, fork] : forks) page_count += fork.pages.size();
  for (auto& [fork_id, fork] : forks) {
    for (auto entry = fork.pages.begin();
         entry != fork.pages.end() && page_count > options.max_page_count;) {
      const auto current = entry++;
      if (current->second->failed_lsn != Lsn{}) continue;  // The file has no room for that LSN.
      ASSIGN_OR_RETURN(auto slot, page_file.write_page(current->second->bytes));
      fork.spilled_pages.emplace(current->first, std::move(slot));
      fork.pages.erase(current);
      --page_count;
    }
  }
  return {};
}

Status ReferenceReplayer::State::apply_record(const WalCursor& cursor,
                                              const DecodedRecord& decoded) {
  const auto& [record, effects] = decoded;
  for (const postgres::VmClear& clear : effects.vm_clears) {
    if (!is_selected(clear.relation)) continue;
    const PageKey key{clear.relation, Fork::kVm, postgres::get_vm_block(clear.heap_block)};
    postgres::clear_vm_bits(get_or_create_page(key), clear.heap_block, clear.bits);
  }
  bool runs_redo = false;
  for (const postgres::BlockEffect& effect : effects.blocks) {
    const BlockChange change = postgres::make_block_change(cursor, record, effect.block_index);
    RETURN_IF_ERROR(apply_block(change, effect, effects));
    runs_redo |= !change.block.image.is_applied;
  }
  RETURN_IF_ERROR(apply_state(effects.state, record.end_lsn));
  if (effects.created_fork && is_selected(effects.created_fork->relation)) {
    create_fork(*effects.created_fork);
  }
  if (effects.truncation && is_selected(effects.truncation->relation)) {
    truncate_relation(*effects.truncation);
  }
  if (effects.directory_copy) copy_directory(*effects.directory_copy);
  for (const RelationId& relation : effects.dropped_relations) {
    for (const Fork fork : kAllForks) forks.erase({relation, fork});
  }
  for (const DirectoryId& directory : effects.dropped_directories) drop_directory(directory);

  record_counts[record.resource_manager][record.info >> 4] +=
      !effects.blocks.empty() || effects.truncation || effects.directory_copy ||
      !effects.dropped_relations.empty() || !effects.dropped_directories.empty();
  redo_counts[record.resource_manager][record.info >> 4] += runs_redo;
  applied_lsn = record.end_lsn;
  major_version = cursor.major_version;
  return {};
}

ReferenceReplayer::ReferenceReplayer() : ReferenceReplayer(Options{}) {}

ReferenceReplayer::ReferenceReplayer(const Options& options) : state_(std::make_unique<State>()) {
  state_->options = options;
}

ReferenceReplayer::~ReferenceReplayer() = default;

void ReferenceReplayer::import_fork_size(const ForkId& fork_id, BlockNumber block_count) {
  if (!state_->is_selected(fork_id.relation)) return;
  StoredFork& fork = state_->create_fork(fork_id);
  fork.shorten(block_count);
  fork.block_count = block_count;
}

void ReferenceReplayer::import_page(const PageKey& key, const Page& page) {
  CHECK(!key.is_size_key());
  if (!state_->is_selected(key.relation)) return;
  state_->load_page(state_->create_fork(key.get_fork_id()), key.block) = {.bytes = page};
  if (state_->is_limit_due()) limit_page_count();
}

void ReferenceReplayer::import_unknown_key(const PageKey& key, Lsn lsn) {
  CHECK(lsn != Lsn{} && (key.fork == Fork::kFsm || !key.is_size_key()), "key={} lsn={}", key, lsn);
  if (!state_->is_selected(key.relation)) return;
  if (key.fork == Fork::kFsm) {
    state_->forks[key.get_fork_id()].is_unknown = true;
    return;
  }
  state_->load_page(state_->create_fork(key.get_fork_id()), key.block) = {.failed_lsn = lsn,
                                                                          .is_unknown = true};
}

Result<WalCursor> ReferenceReplayer::apply_chunk(const WalCursor& cursor, ByteSpan chunk,
                                                 Lsn until_lsn) {
  postgres::WalDecoder& decoder = state_->decoder;
  decoder.start_chunk(cursor, chunk);
  WalCursor applied_cursor = cursor;
  while (true) {
    ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
    if (decoded == nullptr || decoded->record.end_lsn > until_lsn) return applied_cursor;
    applied_cursor = decoder.get_cursor();
    if (decoded->record.end_lsn > state_->applied_lsn) {
      const Status status = state_->apply_record(applied_cursor, *decoded);
      RETURN_IF_ERROR(state_->file_status);
      RETURN_IF_ERROR(status);
      if (decoded->effects.directory_copy || state_->is_limit_due()) limit_page_count();
    }
  }
}

std::optional<RelationId> ReferenceReplayer::limit_page_count() {
  const Options& options = state_->options;
  state_->loaded_page_count = 0;
  size_t page_count = 0;
  for (const auto& [fork_id, fork] : state_->forks) page_count += fork.count_pages();
  if (page_count <= options.max_page_count) return state_->end_relation;

  std::map<std::pair<uint32_t, DirectoryId>, size_t> page_counts;
  for (const auto& [fork_id, fork] : state_->forks) {
    if (!is_in_range(fork_id.relation)) continue;
    const auto& [directory, number] = fork_id.relation;
    page_counts[{number, options.directory_copies ? directory : DirectoryId{}}] +=
        fork.count_pages();
  }
  while (page_count > options.max_page_count && page_counts.size() > 1) {
    const auto highest = page_counts.extract(std::prev(page_counts.end()));
    page_count -= highest.mapped();
    state_->end_relation = {highest.key().second, highest.key().first};
  }
  absl::erase_if(state_->forks,
                 [&](const auto& entry) { return !state_->is_selected(entry.first.relation); });
  if (state_->file_status) state_->file_status = state_->spill_excess_pages();
  return state_->end_relation;
}

Status ReferenceReplayer::get_file_status() const { return state_->file_status; }

bool ReferenceReplayer::is_in_range(const RelationId& relation) const {
  return state_->is_in_range(relation);
}

const ReferenceReplayer::DirectoryCopies& ReferenceReplayer::get_directory_copies() const {
  return state_->directory_copies;
}

std::vector<ForkId> ReferenceReplayer::list_forks(postgres::ForkScope scope) const {
  std::vector<ForkId> fork_ids;
  for (const auto& [fork_id, fork] : state_->forks) {
    if (fork.exists && is_in_scope(fork_id, scope) && is_in_range(fork_id.relation))
      fork_ids.push_back(fork_id);
  }
  std::ranges::sort(fork_ids);
  return fork_ids;
}

std::optional<BlockNumber> ReferenceReplayer::get_fork_size(const ForkId& fork_id) const {
  const StoredFork* fork = state_->find_fork(fork_id);
  if (fork == nullptr) return std::nullopt;
  return fork->block_count;
}

bool ReferenceReplayer::is_fork_unknown(const ForkId& fork_id) const {
  const auto fork = state_->forks.find(fork_id);
  return fork != state_->forks.end() && fork->second.is_unknown;
}

Result<Page> ReferenceReplayer::get_page(const PageKey& key) const {
  const auto fork = state_->forks.find(key.get_fork_id());
  if (fork == state_->forks.end()) return Page{};
  if (const auto spilled = fork->second.spilled_pages.find(key.block);
      spilled != fork->second.spilled_pages.end()) {
    Page bytes;
    RETURN_IF_ERROR(state_->page_file.read_page(*spilled->second, bytes));
    return bytes;
  }
  const auto page = fork->second.pages.find(key.block);
  if (page == fork->second.pages.end()) return Page{};
  if (page->second->failed_lsn.value != 0) {
    return make_error(ErrorCode::kCorruption,
                      "page was missing or unusable for a change: key={} end_lsn={}", key,
                      page->second->failed_lsn);
  }
  return page->second->bytes;
}

std::map<std::string, uint64_t> ReferenceReplayer::get_record_counts() const {
  return name_counts(state_->record_counts, state_->major_version);
}

std::map<std::string, uint64_t> ReferenceReplayer::get_redo_counts() const {
  return name_counts(state_->redo_counts, state_->major_version);
}

uint64_t ReferenceReplayer::get_verified_image_count() const {
  return state_->verified_image_count;
}

}  // namespace pagestore::reference
