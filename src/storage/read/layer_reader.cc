#include "storage/read/layer_reader.h"

#include <algorithm>

#include "storage/read/layer_visibility.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxBlocksPerRead = 8;
// A query for fewer pieces reads one block at a time.
constexpr size_t kMinMultiBlockPieceCount = 1024;
// Decoding a cached block costs about this fraction of reading it from the device.
constexpr size_t kCachedBlockCostDivisor = 4;
constexpr double kMaxPrefetchedDiskShare = 0.9;

bool charge_bytes(const KeyQuery& query, size_t byte_count) {
  return query.account == nullptr || query.account->charge_bytes(byte_count);
}

// Returns the index of the file that would hold the key's last piece at or below query.lsn.
std::optional<size_t> find_file(const Layer& layer, const KeyQuery& query) {
  const std::vector<FileInfo>& files = layer.info.files;
  const auto successor =
      std::partition_point(files.begin(), files.end(), [&](const FileInfo& file) {
        return std::tie(file.first_key, file.first_lsn) <= std::tie(query.key, query.lsn);
      });
  if (successor == files.begin() || (successor - 1)->last_key < query.key) return std::nullopt;
  return successor - 1 - files.begin();
}

const IndexBlockPtr* find_cached_index(ReadContext& context, const LayerFile& file,
                                       const BlockReference& block) {
  return context.index_cache.find({file.get_id(), block.offset});
}

PageCacheKey make_block_cache_key(const LayerFile& file, std::span<const IndexEntry> blocks) {
  const BlockExtent extent = get_block_extent(blocks);
  return {.hash = IndexCacheKey{file.get_id(), extent.offset}.get_hash(),
          .file_id = file.get_id(),
          .blocks = extent};
}

// Returns an empty buffer unless the page cache has an intact copy.
Buffer find_cached_blocks(ReadContext& context, const LayerFile& file,
                          std::span<const IndexEntry> blocks) {
  const PageCacheKey cache_key = make_block_cache_key(file, blocks);
  const CachedValue* const cached = context.page_cache.find(cache_key);
  if (cached == nullptr) return {};
  if (are_blocks_intact(blocks, *cached->blocks)) return {cached->blocks, *cached->blocks};
  context.metrics.memory_corruptions.Increment();
  context.page_cache.erase(cache_key);
  return {};
}

// Most new layers are merged before any of their blocks is read a second time, and would displace
// pages, of which each use saves several device reads. Their blocks get separate queues.
constexpr DatabaseId kColdBlockOwner = DatabaseId::kNone;

bool competes_with_pages(const ReadContext& context, const Layer& layer) {
  constexpr double kReadsSavedByPage = 3;
  const double lookups_per_byte =
      static_cast<double>(layer.delta_lookup_count) /
      static_cast<double>(layer.info.live_bytes + layer.info.history_bytes);
  const double page_uses_per_byte =
      static_cast<double>(context.page_use_count - layer.first_page_use_count) /
      static_cast<double>(context.options.page_cache_bytes);
  return lookups_per_byte * static_cast<double>(context.options.target_block_bytes) >= 1 &&
         lookups_per_byte >= kReadsSavedByPage * page_uses_per_byte;
}

void cache_blocks(ReadContext& context, const LayerFile& file, std::span<const IndexEntry> blocks,
                  ByteSpan bytes, DatabaseId database_id) {
  context.page_cache.insert(make_block_cache_key(file, blocks),
                            {.blocks = std::make_shared<const Bytes>(bytes)}, bytes.size(),
                            {static_cast<uint64_t>(database_id), context.runtime.get_time()});
}

// Removes the leading entries whose blocks hold no selected key. No key exceeds last_key.
void skip_unselected(std::span<const IndexEntry>& entries, const KeySelection& selection,
                     const LayerKey& last_key) {
  while (!entries.empty() &&
         !selection.intersects(entries[0].first_key,
                               entries.size() > 1 ? entries[1].first_key : last_key)) {
    entries = entries.subspan(1);
  }
}

bool is_layer_local(const DiskCache& disk_cache, const Layer& layer) {
  for (size_t index = 0; const FileInfo& file : layer.info.files) {
    const IndexEntry whole_file{.block = {.byte_count = static_cast<uint32_t>(file.byte_count)}};
    if (!disk_cache.has_blocks(*layer.files[index++], {&whole_file, 1})) return false;
  }
  return true;
}

}  // namespace

LeafEntries find_blocks(const IndexBlock& leaf, const KeyQuery& query) {
  const auto [last_index, last_entry] = leaf.find_entry(query.key, query.lsn);
  const bool needs_many_pieces =
      query.max_piece_count == 0 || query.max_piece_count >= kMinMultiBlockPieceCount;
  if (!needs_many_pieces || !continues_chain(last_entry, query)) return {last_index, {last_entry}};
  const size_t first_index = last_index - std::min(last_index, kMaxBlocksPerRead - 1);
  IndexEntries entries = leaf.unpack_entries(first_index, last_index + 1);
  size_t skipped_count = entries.size() - 1;
  while (skipped_count > 0 && continues_chain(entries[skipped_count], query)) --skipped_count;
  entries.erase(entries.begin(), entries.begin() + skipped_count);
  return {first_index + skipped_count, std::move(entries)};
}

Task<Result<IndexBlockPtr>> load_index(ReadContext& context, LayerFile& file, BlockReference block,
                                       ReadPattern pattern) {
  const IndexCacheKey cache_key{file.get_id(), block.offset};
  if (const IndexBlockPtr* cached = context.index_cache.peek(cache_key)) co_return *cached;
  context.metrics.index_reads.Increment();
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await context.disk_cache.read_block(file, block, pattern));
  CO_ASSIGN_OR_RETURN(IndexBlock decoded, IndexBlock::decode(bytes));
  const auto index = std::make_shared<const IndexBlock>(std::move(decoded));
  context.index_cache.insert(cache_key, index, index->get_memory_bytes());
  co_return index;
}

LeafLookup find_cached_leaf(ReadContext& context, const Layer& layer, const KeyQuery& requested) {
  const KeyQuery query = limit_to_visible_versions(requested, layer);
  const std::optional<size_t> file_index = find_file(layer, query);
  if (!file_index) return {};
  LayerFile& file = *layer.files[*file_index];
  const BlockReference& root_block = layer.info.files[*file_index].root;
  const auto* root = find_cached_index(context, file, root_block);
  if (root == nullptr) return {&file, nullptr, root_block};
  const BlockReference leaf_block = (*root)->find_entry(query.key, query.lsn).entry.block;
  return {&file, find_cached_index(context, file, leaf_block), leaf_block};
}

Status PieceCursor::extract_pieces(const KeyQuery& query, std::vector<Piece>& pieces) {
  if (query.key <= std::exchange(previous_key_, query.key)) {
    reader_ = DataBlockReader(content_);
    has_item_ = reader_.read(item_);
  }
  const size_t previous_count = pieces.size();
  for (; has_item_ && item_.key <= query.key; has_item_ = reader_.read(item_)) {
    if (item_.key != query.key || item_.piece.lsn <= query.after_lsn) continue;
    if (item_.piece.lsn > query.lsn) break;
    if (is_base(item_.piece.kind)) pieces.resize(previous_count);
    pieces.push_back(item_.piece);
  }
  if (reader_.has_failed()) return make_malformed_block_error();
  std::reverse(pieces.begin() + previous_count, pieces.end());
  return {};
}

Task<Result<LayerVersions>> read_layer(ReadContext& context, const Layer& layer, KeyQuery query,
                                       IndexBlockPtr first_leaf) {
  query = limit_to_visible_versions(query, layer);
  LayerVersions versions;
  while (const std::optional<size_t> file_index = find_file(layer, query)) {
    LayerFile& file = *layer.files[*file_index];
    IndexBlockPtr leaf = std::exchange(first_leaf, nullptr);
    if (leaf == nullptr) {
      CO_ASSIGN_OR_RETURN(const IndexBlockPtr root,
                          co_await load_index(context, file, layer.info.files[*file_index].root));
      CO_ASSIGN_OR_RETURN(
          leaf,
          co_await load_index(context, file, root->find_entry(query.key, query.lsn).entry.block));
    }
    if (!leaf->may_have_key(query.key_hash)) break;
    const IndexEntries blocks = find_blocks(*leaf, query).entries;
    // The kernel's cache does the same for buffered files.
    const bool caches_blocks =
        context.options.uses_direct_io && !leaf->may_have_base(query.key_hash);
    if (caches_blocks && layer.delta_lookup_count++ == 0) {
      layer.first_page_use_count = context.page_use_count;
    }
    Buffer stored = caches_blocks ? find_cached_blocks(context, file, blocks) : Buffer();
    if (stored.empty()) {
      // A fetch can take as long as an outage, and max_fetch_count limits its memory.
      std::optional<MissQueue::Ticket> ticket;
      if (context.disk_cache.has_blocks(file, blocks)) {
        if (!charge_bytes(query, get_block_extent(blocks).byte_count)) co_return LayerVersions();
        if (query.miss_queue != nullptr) ticket.emplace(*query.miss_queue);
      }
      context.metrics.block_reads.Increment();
      ++versions.block_read_count;
      const bool is_direct = context.options.uses_direct_io;
      const TimePoint start_time = is_direct ? TimePoint() : context.runtime.get_time();
      CO_ASSIGN_OR_RETURN(
          stored, co_await context.disk_cache.read_blocks(file, blocks, ReadPattern::kPoint));
      if (ticket) ticket->record_completion();
      if (is_direct || context.runtime.get_time() - start_time >= kMinDeviceReadDuration) {
        ++versions.device_read_count;
        versions.cost_bytes = kDeviceReadCostBytes;
      }
      if (caches_blocks) {
        const bool competes = competes_with_pages(context, layer);
        cache_blocks(context, file, blocks, stored, competes ? query.database_id : kColdBlockOwner);
      }
    } else if (versions.cost_bytes == 0) {
      versions.cost_bytes = kDeviceReadCostBytes / kCachedBlockCostDivisor;
    }
    if (!charge_bytes(query, 0)) co_return LayerVersions();
    CO_ASSIGN_OR_RETURN(Buffer content, decompress_blocks(stored));
    const size_t previous_capacity = versions.pieces.capacity();
    PieceCursor cursor(std::move(content));
    CO_RETURN_IF_ERROR(cursor.extract_pieces(query, versions.pieces));
    versions.buffers.push_back(cursor.take_content());
    const size_t piece_bytes = (versions.pieces.capacity() - previous_capacity) * sizeof(Piece);
    if (!charge_bytes(query, versions.buffers.back().size() + piece_bytes))
      co_return LayerVersions();
    if (!continues_chain(blocks.front(), query) ||
        (!versions.pieces.empty() && is_base(versions.pieces.back().kind))) {
      break;
    }
    if (query.max_piece_count != 0 && versions.pieces.size() > query.max_piece_count) break;
    query.lsn = blocks.front().first_lsn - 1;
  }
  co_return versions;
}

Task<Result<bool>> LayerScanner::load_next_leaf() {
  const std::vector<FileInfo>& files = layer_->info.files;
  while (true) {
    if (root_entries_)
      skip_unselected(remaining_leaves_, selection_, files[next_file_index_ - 1].last_key);
    if (!remaining_leaves_.empty()) break;
    if (next_file_index_ == files.size()) co_return false;
    const FileInfo& file = files[next_file_index_++];
    if (!selection_.intersects(file.first_key, file.last_key)) continue;
    CO_ASSIGN_OR_RETURN(const IndexBlockPtr root,
                        co_await load_index(context_, get_file(), file.root));
    root_entries_ = std::make_shared<IndexEntries>(root->unpack_entries());
    remaining_leaves_ = *root_entries_;
  }
  CO_ASSIGN_OR_RETURN(leaf_, co_await load_index(context_, get_file(), remaining_leaves_[0].block,
                                                 ReadPattern::kScan));
  remaining_leaves_ = remaining_leaves_.subspan(1);
  leaf_entries_ = std::make_shared<IndexEntries>(leaf_->unpack_entries());
  remaining_blocks_ = *leaf_entries_;
  co_return true;
}

Task<Result<std::span<const IndexEntry>>> LayerScanner::find_next_blocks() {
  while (true) {
    if (!remaining_blocks_.empty()) {
      skip_unselected(remaining_blocks_, selection_,
                      remaining_leaves_.empty() ? layer_->info.files[next_file_index_ - 1].last_key
                                                : remaining_leaves_[0].first_key);
    }
    if (!remaining_blocks_.empty()) break;
    CO_ASSIGN_OR_RETURN(const bool has_leaf, co_await load_next_leaf());
    if (!has_leaf) co_return std::span<const IndexEntry>();
  }
  const uint64_t end = remaining_blocks_[0].block.offset + read_bytes_;
  size_t count = 1;
  while (count < remaining_blocks_.size() && remaining_blocks_[count].block.offset < end &&
         selection_.contains(remaining_blocks_[count].first_key)) {
    ++count;
  }
  co_return std::exchange(remaining_blocks_, remaining_blocks_.subspan(count)).first(count);
}

// A peer answers quickly, so only the latency of the object store needs this.
uint64_t LayerScanner::start_read_ahead(std::span<const IndexEntry> entries) {
  DiskCache& disk_cache = context_.disk_cache;
  reads_from_store_ |=
      get_file().is_fetched_from_store() && !disk_cache.has_blocks(get_file(), entries);
  if (!reads_from_store_) return 0;
  const uint64_t offset = entries.front().block.offset;
  // An end that moved with each read would divide the requests.
  const uint64_t fetch_bytes = context_.options.scan_fetch_bytes;
  const uint64_t max_end =
      (offset + disk_cache.get_read_ahead_distance()) / fetch_bytes * fetch_bytes;
  const LayerKey& last_key = layer_->info.files[next_file_index_ - 1].last_key;
  // A leaf follows its blocks.
  uint64_t end =
      get_block_extent(remaining_blocks_.empty() ? entries : remaining_blocks_).get_end();
  for (auto leaves = remaining_leaves_; !leaves.empty() && end < max_end;
       leaves = leaves.subspan(1)) {
    const LayerKey& end_key = leaves.size() > 1 ? leaves[1].first_key : last_key;
    if (!selection_.intersects(leaves[0].first_key, end_key)) break;
    end = get_block_extent(leaves.first(1)).get_end();
  }
  return disk_cache.start_read_ahead(get_file(), offset, std::min(end, max_end));
}

Task<Result<Buffer>> LayerScanner::read_next_blocks() {
  return read_visible_blocks(context_.runtime, *layer_, [this] { return read_stored_blocks(); });
}

Task<Result<Buffer>> LayerScanner::read_stored_blocks() {
  co_await yield_to_io(context_.runtime);
  CO_ASSIGN_OR_RETURN(const auto entries, co_await find_next_blocks());
  if (entries.empty()) co_return Buffer();
  start_read_ahead(entries);
  co_return co_await context_.disk_cache.read_blocks(get_file(), entries, ReadPattern::kScan);
}

Task<Status> LayerScanner::prefetch_blocks() {
  DiskCache& disk_cache = context_.disk_cache;
  const double max_bytes = context_.options.disk_cache_bytes * kMaxPrefetchedDiskShare;
  IndexBlockPtr previous_leaf;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await find_next_blocks());
    if (entries.empty()) co_return {};
    const bool has_space = disk_cache.get_used_bytes() < max_bytes;
    if (has_space) start_read_ahead(entries);
    if (has_space && !disk_cache.has_blocks(get_file(), entries)) {
      CO_RETURN_IF_ERROR(co_await disk_cache.read_blocks(get_file(), entries, ReadPattern::kScan));
    } else if (std::exchange(previous_leaf, leaf_) == leaf_) {
      continue;
    }
    co_await yield_to_io(context_.runtime);
  }
}

Task<Status> prefetch_layer_set(ReadContext& context, std::vector<StoredLayerEntry> layers,
                                HashRange range) {
  const Semaphore::Permit permit = co_await context.prefetch_permits.acquire();
  for (auto entry = layers.begin(); entry != layers.end(); ++entry) {
    // A secondary prefetches after each publication, and would evict the leaves that reads use.
    if (context.index_cache.is_nearly_full() && is_layer_local(context.disk_cache, *entry->layer)) {
      continue;
    }
    LayerScanner scanner(context, entry->layer, {range});
    CO_RETURN_IF_ERROR(co_await scanner.prefetch_blocks());
  }
  co_return {};
}

}  // namespace pagestore::storage
