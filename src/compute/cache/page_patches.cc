#include "compute/cache/page_patches.h"

#include "compute/cache/heap_page.h"
#include "postgres/data_directory.h"
#include "postgres/page_checksum.h"

namespace pagestore::compute {

using postgres::kBlocksPerSegment;

namespace {

constexpr size_t kMinOffloadedPageCount = 32;

// Owns what it uses, so it can run on any thread.
struct PatchJob {
  struct Input {
    PageKey key;
    Buffer stored_page;
    CommandPatch command;
    bool allows_hints = false;
  };
  struct Output {
    std::vector<Buffer> pages;
    std::set<uint32_t> missing_numbers;  // See StatusSnapshot::set_hints.
  };

  Buffer patch_page(const Input& input, std::set<uint32_t>& missing_numbers) const {
    const auto& [key, stored_page, command, allows_hints] = input;
    const bool gets_hints = allows_hints && is_certain_heap_page(key, stored_page);
    if (!gets_hints && command == CommandPatch{}) return stored_page;
    Bytes bytes(stored_page);
    auto& page = *reinterpret_cast<Page*>(bytes.data());
    bool has_changed = command.apply_to_page(page);
    if (gets_hints) has_changed |= statuses->set_hints(page, missing_numbers);
    if (!has_changed) return stored_page;
    if (has_checksums) {
      // An imported page has its source's checksum, whose failure PostgreSQL must see.
      if (command == CommandPatch{} &&
          load<uint16_t>(stored_page.data() + postgres::kPageChecksumOffset) !=
              postgres::compute_page_checksum(stored_page.data(), key.block))
        return stored_page;
      postgres::set_page_checksums(key.block, page);
    }
    return bytes;
  }

  Output operator()() const {
    Output output;
    for (const Input& input : inputs)
      output.pages.push_back(patch_page(input, output.missing_numbers));
    return output;
  }

  std::vector<Input> inputs;
  CommitHints::SnapshotPtr statuses;
  bool has_checksums = false;
};

Future<PatchJob::Output> run_offloaded_urgently(Scheduler& scheduler, PatchJob job) {
  const Promise<PatchJob::Output> promise(scheduler);
  const auto output = std::make_shared<PatchJob::Output>();
  scheduler.offload_urgently([output, job = std::move(job)] { *output = job(); },
                             [output, promise] { promise.set_value(std::move(*output)); });
  return promise.get_future();
}

}  // namespace

std::optional<CommandPatch> CommandPatch::find_in_page(const PageKey& key, const Buffer& page,
                                                       const TransactionTracker& transactions) {
  if (!is_certain_heap_page(key, page)) return std::nullopt;
  std::optional<CommandPatch> command;
  auto content = load<Page>(page.data());
  edit_tuple_headers(content, [&](const postgres::heap::TupleHeader& header) {
    for (const uint32_t id : {header.xmin, header.xmax}) {
      if (!command && header.command_id != 0 && transactions.is_running(id))
        command = {id, header.command_id};
    }
  });
  return command;
}

bool CommandPatch::apply_to_page(Page& page) const {
  return transaction_id != 0 &&
         edit_tuple_headers(page, [this](postgres::heap::TupleHeader& header) {
           if (header.xmin == transaction_id || header.xmax == transaction_id)
             header.command_id = command_id;
         });
}

CommandPatch PagePatches::get_command(BlockNumber block_in_fork) const {
  return std::bit_cast<CommandPatch>(commands_(block_in_fork));
}

Task<std::vector<Buffer>> PagePatches::patch_pages(PageKey first_key,
                                                   std::vector<Buffer> stored_pages) const {
  if (context_.hints == nullptr && commands_.empty()) co_return stored_pages;
  PatchJob job{.has_checksums = context_.has_checksums()};
  if (context_.hints != nullptr) job.statuses = context_.hints->get_snapshot();
  for (PageKey key = first_key; job.inputs.size() < stored_pages.size(); ++key.block) {
    const BlockNumber block = key.block % kBlocksPerSegment;
    job.inputs.push_back(
        {key, std::move(stored_pages[job.inputs.size()]), get_command(key.block),
         context_.hints != nullptr && (block >= lacks_hints_.size() || !lacks_hints_[block])});
  }
  while (true) {
    PatchJob::Output output;
    if (job.inputs.size() < kMinOffloadedPageCount) {
      output = job();
    } else {
      output = co_await run_offloaded_urgently(context_.scheduler, job);
    }
    if (output.missing_numbers.empty()) co_return std::move(output.pages);
    job.statuses = co_await context_.hints->extend_snapshot(job.statuses, output.missing_numbers);
  }
}

bool PagePatches::select_patch(const PageKey& key, const Buffer& written_page,
                               const Buffer& stored_page, CommandPatch command) {
  const BlockNumber block = key.block % kBlocksPerSegment;
  commands_.set(std::pair(boost::icl::interval<BlockNumber>::right_open(key.block, key.block + 1),
                          std::bit_cast<uint64_t>(command)));
  auto page = load<Page>(stored_page.data());
  if (command.apply_to_page(page) && context_.has_checksums())
    postgres::set_page_checksums(key.block, page);
  const bool is_exact = page == load<Page>(written_page.data());
  const bool lacks_hints = context_.hints != nullptr && context_.has_checksums() &&
                           is_certain_heap_page(key, stored_page) &&
                           (is_exact || !context_.hints->has_only_settled_ids(page));
  if (lacks_hints && block >= lacks_hints_.size()) lacks_hints_.resize(block + 1);
  if (block < lacks_hints_.size()) lacks_hints_[block] = lacks_hints;
  return is_exact;
}

}  // namespace pagestore::compute
