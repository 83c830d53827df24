#include "audit/audit_comparison.h"

#include <algorithm>

#include "postgres/free_space_map.h"
#include "postgres/image_evidence.h"
#include "postgres/page_mask.h"
#include "postgres/redo/consistency_mask.h"
#include "postgres/reference_replayer.h"

namespace pagestore::audit {
namespace {

Page copy_page(const PageData& page) { return load<Page>(page.bytes.data()); }

class WindowComparison {
 public:
  WindowComparison(const Snapshot& start, const Snapshot& end, AuditReport& report)
      : start_(start),
        end_(end),
        report_(report),
        replayer_(
            {.checks_verification_images = false, .is_page_selected = [&start](const PageKey& key) {
               return start.pages.contains(key);
             }}) {}

  Status replay_entries(std::span<const LogEntry> entries) {
    for (const auto& [key, page] : start_.pages) {
      if (page.is_present) replayer_.import_page(key, copy_page(page));
    }
    for (const auto& [fork_id, size] : start_.sizes) {
      if (size.exists) replayer_.import_fork_size(fork_id, size.block_count);
    }
    for (const LogEntry& entry : entries) {
      if (const auto* wal = entry.find_content<WalChunk>()) {
        RETURN_IF_ERROR(replayer_.apply_chunk(entry.start_cursor, wal->bytes));
      }
    }
    return {};
  }

  void compare_page(const PageKey& key) {
    std::optional<PagePair> pages = find_pages(key);
    if (!pages) return;
    ++report_.page_count;
    auto& [actual, expected] = *pages;
    postgres::mask_page(key.fork, actual);
    postgres::mask_page(key.fork, expected);
    if (actual == expected) return;
    const size_t offset = std::ranges::mismatch(actual, expected).in1 - actual.begin();
    std::string difference = fmt::format("offset={} byte={:#04x} expected={:#04x}", offset,
                                         actual[offset], expected[offset]);
    const bool has_wrong_free_space =
        key.fork == Fork::kMain && postgres::has_different_free_space(actual, expected);
    if (has_wrong_free_space) difference += fmt::format(" {}", postgres::kWrongFreeSpaceText);
    add_finding(key, difference, has_wrong_free_space);
  }

  void compare_fsm_slot(const PageKey& heap_key) {
    if (!start_.pages.contains(heap_key)) return;
    const PageKey key = get_fsm_leaf_key(heap_key);
    const std::optional<PagePair> pages = find_pages(key);
    if (!pages) return;
    ++report_.fsm_slot_count;
    const uint8_t slot = postgres::get_fsm_leaf_slot(pages->actual, heap_key.block);
    const uint8_t expected_slot = postgres::get_fsm_leaf_slot(pages->expected, heap_key.block);
    if (slot == expected_slot) return;
    add_finding(key, fmt::format("heap_block={} fsm_slot={} expected={}", heap_key.block, slot,
                                 expected_slot));
  }

  void compare_size(const ForkId& fork_id) {
    const auto entry = end_.sizes.find(fork_id);
    if (entry == end_.sizes.end()) {
      ++report_.unreadable_key_count;
      return;
    }
    if (!start_.sizes.contains(fork_id)) return;
    ++report_.size_count;
    const std::optional<BlockNumber> block_count = replayer_.get_fork_size(fork_id);
    const ForkSize expected{block_count.has_value(), block_count.value_or(0)};
    const ForkSize& actual = entry->second;
    if (actual == expected) return;
    add_finding(
        make_size_key(fork_id),
        fmt::format("exists={} block_count={} expected_exists={} expected_block_count={}",
                    actual.exists, actual.block_count, expected.exists, expected.block_count));
  }

 private:
  struct PagePair {
    Page actual;
    Page expected;
  };

  // Returns nullopt unless both the store and the replay have a value.
  std::optional<PagePair> find_pages(const PageKey& key) {
    std::optional<Page> expected;
    if (start_.pages.contains(key)) {
      if (const Result<Page> page = replayer_.get_page(key)) expected = *page;
    }
    if (!expected) {
      report_.unreadable_key_count += !end_.is_within_backup && !end_.pages.contains(key);
      return std::nullopt;
    }
    const auto entry = end_.pages.find(key);
    if (entry != end_.pages.end()) return PagePair{copy_page(entry->second), *expected};
    ++report_.unreadable_key_count;
    return std::nullopt;
  }

  void add_finding(const PageKey& key, const std::string& difference,
                   bool has_wrong_free_space = false) {
    if (!report_.findings.empty() && report_.findings.back().key == key) return;
    report_.findings.push_back(
        {key, start_.lsn + 1, end_.lsn,
         fmt::format("evidence=audit: value differs from a replay of the log: key={} lsn={} {}",
                     key, end_.lsn, difference),
         has_wrong_free_space});
  }

  const Snapshot& start_;
  const Snapshot& end_;
  AuditReport& report_;
  reference::ReferenceReplayer replayer_;
};

}  // namespace

Status compare_window(std::span<const LogEntry> entries, const AuditBatch& batch,
                      const Snapshot& start, const Snapshot& end, AuditReport& report) {
  WindowComparison comparison(start, end, report);
  RETURN_IF_ERROR(comparison.replay_entries(entries));
  for (const PageKey& key : batch.pages) comparison.compare_page(key);
  for (const PageKey& key : batch.fsm_heap_pages) comparison.compare_fsm_slot(key);
  for (const ForkId& fork_id : batch.forks) comparison.compare_size(fork_id);
  return {};
}

}  // namespace pagestore::audit
