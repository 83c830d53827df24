#include "compute/cache/page_patches.h"

#include "compute/cache/heap_page.h"
#include "postgres/data_directory.h"
#include "postgres/page_checksum.h"

namespace pagestore::compute {

using postgres::kBlocksPerSegment;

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

Task<Buffer> PagePatches::patch_page(PageKey key, Buffer stored_page) const {
  const BlockNumber block = key.block % kBlocksPerSegment;
  const CommandPatch command = get_command(key.block);
  const bool gets_hints = context_.hints != nullptr &&
                          (block >= lacks_hints_.size() || !lacks_hints_[block]) &&
                          is_certain_heap_page(key, stored_page);
  if (!gets_hints && command == CommandPatch{}) co_return stored_page;
  auto page = load<Page>(stored_page.data());
  bool has_changed = command.apply_to_page(page);
  if (gets_hints) has_changed |= co_await context_.hints->set_hints(page);
  if (!has_changed) co_return stored_page;
  if (context_.has_checksums()) {
    // An imported page has its source's checksum, whose failure PostgreSQL must see.
    if (command == CommandPatch{} &&
        load<uint16_t>(stored_page.data() + postgres::kPageChecksumOffset) !=
            postgres::compute_page_checksum(stored_page.data(), key.block))
      co_return stored_page;
    postgres::set_page_checksums(key.block, page);
  }
  co_return Buffer::copy_from(page);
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
