#include "storage/newest/run_files.h"

#include <ranges>

#include "base/parse_number.h"
#include "storage/cache/read_counter.h"

namespace pagestore::storage {
namespace {

constexpr size_t kTypicalTrailerBytes = 28 * kKiB;
constexpr uint32_t kPagesPerBaseStep = 64;
constexpr size_t kDeltaStepBytes = 512 * kKiB;
// An image of such a chain is worth a read of its base.
constexpr size_t kMaxDeltaChainBytes = 2 * kMaxChainBytes;

Counter& rewrite_read_bytes = get_read_bytes_counter("newest_cache_rewrite");

struct StoredBlocks {
  RunPtr run;
  std::span<const RunBlock> blocks;
  Buffer bytes;
};

Task<Status> read_all_blocks(Scheduler& scheduler, RunFiles& files,
                             std::vector<StoredBlocks>& parts) {
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(parts.size());
  for (const auto& [run, blocks, bytes] : parts) {
    if (!run->is_pending()) rewrite_read_bytes.Increment(run->get_extent(blocks).byte_count);
    reads.push_back(files.read_blocks(*run, blocks));
  }
  std::vector<Result<Buffer>> results = co_await wait_for_all(scheduler, std::move(reads));
  for (size_t index = 0; index < parts.size(); ++index) {
    CO_ASSIGN_OR_RETURN(parts[index].bytes, std::move(results[index]));
  }
  co_return {};
}

Status add_parts(ChainTable& table, const std::vector<StoredBlocks>& parts) {
  for (const StoredBlocks& part : parts) {
    RETURN_IF_ERROR(table.add_older_blocks(*part.run, part.blocks, part.bytes));
  }
  return {};
}

// Returns the blocks of `runs` with the chains of page_indexes, newest run first, and each once.
std::vector<StoredBlocks> list_chain_blocks(std::span<const RunPtr> runs,
                                            std::vector<uint32_t> page_indexes) {
  std::vector<StoredBlocks> parts;
  for (const RunPtr& run : std::views::reverse(runs)) {
    for (const uint32_t index : page_indexes) {
      if (!run->pages.contains(index)) continue;
      const std::span<const RunBlock> block = run->find_blocks(index, index);
      if (parts.empty() || parts.back().blocks.data() != block.data())
        parts.push_back({run, block});
    }
    std::erase_if(page_indexes,
                  [&](uint32_t index) { return run->pages_with_base.contains(index); });
  }
  return parts;
}

}  // namespace

DatabaseId RunFiles::parse_local_name(std::string_view local_name) {
  if (!local_name.ends_with(".run")) return DatabaseId::kNone;
  return DatabaseId{parse_number<uint64_t>(local_name.substr(0, local_name.find('-'))).value_or(0)};
}

std::string RunFiles::make_path(DatabaseId database_id, uint64_t file_id) const {
  return fmt::format("{}/{}-{:016x}.run", directory_, static_cast<uint64_t>(database_id), file_id);
}

Future<Result<RunFiles::FilePtr>> RunFiles::open_file(std::string path, bool creates_file) {
  return runtime_.get_disk().open(std::move(path),
                                  {.creates_file = creates_file,
                                   .is_direct = options_.uses_direct_io,
                                   .writes_through = creates_file && !options_.uses_direct_io,
                                   .paces_writes = creates_file});
}

Task<Result<RunFiles::FilePtr>> RunFiles::create_file(std::string path) {
  const Result<FilePtr> handle = co_await open_file(path, /*creates_file=*/true);
  if (handle || handle.error().code != ErrorCode::kNotFound) co_return handle;
  CO_RETURN_IF_ERROR(co_await runtime_.get_disk().create_directories(directory_));
  co_return co_await open_file(std::move(path), /*creates_file=*/true);
}

void RunFiles::keep_open(uint64_t file_id, FilePtr handle) {
  const auto entry = files_.find(file_id);
  if (entry == files_.end() || entry->second.handle) return;
  entry->second = {std::move(handle), open_file_ids_.insert(open_file_ids_.end(), file_id)};
  if (open_file_ids_.size() <= options_.newest_cache.max_open_file_count) return;
  files_.at(open_file_ids_.front()).handle.reset();
  open_file_ids_.pop_front();
}

void RunFiles::remove_file(DatabaseId database_id, uint64_t file_id) {
  if (const auto entry = files_.extract(file_id); entry) {
    if (entry.mapped().handle) open_file_ids_.erase(entry.mapped().open_entry);
    markers_.release_file_id(file_id);
  }
  // If this fails, the next process removes the file or uses it.
  std::ignore = runtime_.get_disk().remove(make_path(database_id, file_id));
}

Task<Result<Buffer>> RunFiles::read_extent(File& file, uint64_t offset, size_t byte_count) const {
  const size_t alignment = options_.uses_direct_io ? kDirectIoAlignment : 1;
  const size_t skipped_bytes = offset % alignment;
  const size_t aligned_bytes = (skipped_bytes + byte_count + alignment - 1) / alignment * alignment;
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await file.read(offset - skipped_bytes, aligned_bytes));
  if (bytes.size() < skipped_bytes + byte_count) {
    co_return make_error(ErrorCode::kCorruption, "run file ends before offset={}",
                         offset + byte_count);
  }
  co_return bytes.get_slice(skipped_bytes, byte_count);
}

Task<Result<Buffer>> RunFiles::read_blocks(const Run& run,
                                           std::span<const RunBlock> selected_blocks) {
  if (run.is_pending()) co_return run.get_pending_bytes(selected_blocks);
  const BlockExtent extent = run.get_extent(selected_blocks);
  FilePtr handle;
  if (const auto entry = files_.find(run.file_id); entry != files_.end() && entry->second.handle) {
    handle = entry->second.handle;
    open_file_ids_.splice(open_file_ids_.end(), open_file_ids_, entry->second.open_entry);
  } else {
    CO_ASSIGN_OR_RETURN(
        handle, co_await open_file(make_path(run.header.stripe_id.database_id, run.file_id)));
    keep_open(run.file_id, handle);
  }
  co_return co_await read_extent(*handle, extent.offset, extent.byte_count);
}

Task<Result<RunPtr>> RunFiles::read_index(std::string path,
                                          const RunMarkers::ConfirmedIds& markers) {
  CO_ASSIGN_OR_RETURN(const FilePtr handle, co_await open_file(path));
  CO_ASSIGN_OR_RETURN(const uint64_t file_bytes, co_await handle->get_size());
  const auto read_end = [&](uint64_t byte_count) {
    byte_count = std::min(byte_count, file_bytes);
    return read_extent(*handle, file_bytes - byte_count, std::max(byte_count, sizeof(uint32_t)));
  };
  CO_ASSIGN_OR_RETURN(Buffer file_end, co_await read_end(kTypicalTrailerBytes));
  if (get_run_trailer_bytes(file_end) > file_end.size()) {
    CO_ASSIGN_OR_RETURN(file_end, co_await read_end(get_run_trailer_bytes(file_end)));
  }
  CO_ASSIGN_OR_RETURN(const RunPtr run, co_await run_offloaded(runtime_, [file_end] {
                        return decode_run_index(file_end);
                      }));
  if (path != make_path(run->header.stripe_id.database_id, run->file_id)) {
    co_return make_error(ErrorCode::kCorruption, "path={} has the run of file_id={:016x}", path,
                         run->file_id);
  }
  if (!markers_.adopt_file_id(run->file_id, markers)) {
    co_return make_error(ErrorCode::kNotFound, "the object store has no marker of path={}", path);
  }
  files_.try_emplace(run->file_id);
  keep_open(run->file_id, handle);
  co_return run;
}

Task<Result<RunPtr>> RunFiles::load_run(std::string local_name,
                                        const RunMarkers::ConfirmedIds& markers) {
  const std::string path = fmt::format("{}/{}", directory_, local_name);
  const Result<RunPtr> run = co_await read_index(path, markers);
  if (!run) std::ignore = co_await runtime_.get_disk().remove(path);
  co_return run;
}

RunFiles::Writer::Writer(RunFiles& files, const RunHeader& header)
    : files_(files),
      database_id_(header.stripe_id.database_id),
      file_id_(files.markers_.allocate_file_id()),
      builder_(std::make_shared<RunBuilder>(header, file_id_)) {
  CHECK(files.files_.try_emplace(file_id_).second);
}

RunFiles::Writer::~Writer() {
  if (is_kept_) {
    files_.keep_open(file_id_, std::move(handle_));
  } else {
    handle_.reset();
    files_.remove_file(database_id_, file_id_);
  }
}

Task<Status> RunFiles::Writer::write_finished_blocks() {
  std::vector<Buffer> buffers{builder_->take_file_bytes()};
  const size_t byte_count = buffers.front().size();
  if (byte_count == 0) co_return {};
  if (!handle_) {
    CO_ASSIGN_OR_RETURN(handle_,
                        co_await files_.create_file(files_.make_path(database_id_, file_id_)));
  }
  CO_RETURN_IF_ERROR(co_await handle_->write(byte_count_, std::move(buffers)));
  byte_count_ += byte_count;
  files_.written_bytes_.Increment(byte_count);
  co_return {};
}

Task<Result<RunPtr>> RunFiles::Writer::finish_run() {
  const RunPtr run = co_await run_offloaded(files_.runtime_,
                                            [builder = builder_] { return builder->finish_run(); });
  CO_RETURN_IF_ERROR(co_await write_finished_blocks());
  co_return run;
}

Task<Result<RunPtr>> write_merged_run(Scheduler& scheduler, RunFiles& files,
                                      RunFiles::Writer& writer, std::vector<RunPtr> runs,
                                      std::vector<RunPtr> older_runs) {
  const uint32_t end_index = get_end_page_index(runs);
  size_t input_bytes = 0;
  for (const RunPtr& run : runs) input_bytes += run->get_block_bytes();
  const uint32_t step_page_count =
      older_runs.empty() ? kPagesPerBaseStep : end_index / (input_bytes / kDeltaStepBytes + 1) + 1;
  for (uint32_t first_index = 0; first_index < end_index; first_index += step_page_count) {
    std::vector<StoredBlocks> parts;
    for (const RunPtr& run : std::views::reverse(runs)) {
      const auto blocks = run->find_blocks(first_index, first_index + step_page_count - 1);
      if (!blocks.empty()) parts.push_back({run, blocks});
    }
    // The second round, if any, adds the bases that the first has requested.
    auto table = std::make_shared<ChainTable>(first_index, step_page_count);
    for (std::vector<RunPtr> base_runs = older_runs; !parts.empty(); base_runs.clear()) {
      std::vector<Task<Status>> operations;
      operations.push_back(writer.write_finished_blocks());
      operations.push_back(read_all_blocks(scheduler, files, parts));
      for (const Status& status : co_await wait_for_all(scheduler, std::move(operations))) {
        CO_RETURN_IF_ERROR(status);
      }
      auto merge_parts = [table, base_runs, builder = writer.get_builder(),
                          parts = std::move(parts)]() -> Result<std::vector<StoredBlocks>> {
        RETURN_IF_ERROR(add_parts(*table, parts));
        std::vector<StoredBlocks> bases =
            list_chain_blocks(base_runs, table->select_long_chains(kMaxDeltaChainBytes, base_runs));
        if (bases.empty()) table->write_chains(*builder);
        return bases;
      };
      CO_ASSIGN_OR_RETURN(parts, co_await run_offloaded(scheduler, std::move(merge_parts)));
    }
  }
  co_return co_await writer.finish_run();
}

}  // namespace pagestore::storage
