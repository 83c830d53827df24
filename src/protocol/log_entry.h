// The entries of a database's log.
#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "postgres/wal_cursor.h"
#include "protocol/finding.h"
#include "protocol/route.h"
#include "sharding/piece.h"

namespace pagestore {

// The state of a log after one entry; all zeros before the first, whose index is 1. Only WAL
// entries and the end of an import advance lsn, so only index orders positions.
struct LogPosition {
  uint64_t epoch = 0;
  uint64_t index = 0;
  Lsn lsn;

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

[[nodiscard]] inline std::string to_string(const LogPosition& position) {
  return fmt::format("(epoch={} index={} lsn={})", position.epoch, position.index, position.lsn);
}

// A writer's evidence about one page that one record changes.
struct RecordDigest {
  // Values below this are block reference IDs. kFirstVmClearTarget + i is the page of
  // RecordEffects::vm_clears[i], before and after all clears of the record; use the lowest i.
  static constexpr uint32_t kFirstVmClearTarget = 64;

  uint32_t record_index : 24;  // Within the chunk.
  uint32_t target : 8;
  PageDigests digests;
};
static_assert(sizeof(RecordDigest) == 12);

struct WalChunk {
  Lsn start_lsn;
  Buffer bytes;    // A chunk as defined by postgres::WalDecoder.
  Buffer digests;  // An array of RecordDigest in ascending order of record_index; may be empty.
};

// Part of a base backup, allowed while the log's cursor is unbound. Each key is imported once.
struct ImportChunk {
  struct ForkSize {
    ForkId fork_id;
    BlockNumber block_count = 0;
  };
  struct PageRun {
    PageKey first_key;
    Buffer pages;  // Consecutive pages. Pages that are all zeros need not be imported.
  };

  Lsn lsn;  // The start of the backup; ImportEnd::cursor.end_lsn.
  std::vector<ForkSize> sizes;
  std::vector<PageRun> runs;
};

// Binds the log's cursor, which makes the imported pages readable.
struct ImportEnd {
  postgres::WalCursor cursor;
};

using AppendContent = std::variant<WalChunk, ImportChunk, ImportEnd>;

struct AppendEntry {
  uint64_t writer_epoch = 0;
  uint64_t sequence = 0;  // 1 for the first append of a writer epoch.
  AppendContent content;
};

// Returns the approximate encoded size of content.
[[nodiscard]] inline size_t count_content_bytes(const AppendContent& content) {
  size_t byte_count = sizeof(AppendEntry);
  if (const auto* wal = std::get_if<WalChunk>(&content)) {
    byte_count += wal->bytes.size() + wal->digests.size();
  } else if (const auto* import = std::get_if<ImportChunk>(&content)) {
    byte_count += import->sizes.size() * sizeof(ImportChunk::ForkSize);
    for (const ImportChunk::PageRun& run : import->runs) byte_count += run.pages.size();
  }
  return byte_count;
}

// Fences every earlier writer.
struct WriterEntry {
  uint64_t writer_epoch = 0;
};

// The whole map after a change. The log's first map is also such an entry.
struct MapEntry {
  ShardMap map;
};

// The first entry of each epoch, and each change of membership.
struct MembershipEntry {
  std::vector<LogMember> voters;
};

// The store's value of key at last_lsn differs from a replay of the log from first_lsn onwards.
// Only release 0.2.1 has stored it as an entry.
struct AuditFinding {
  PageKey key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string cause;
  Since<6, bool> has_wrong_free_space;
};

[[nodiscard]] inline LogFinding make_finding(const AuditFinding& finding) {
  return {.failed_keys = {
              {finding.key, finding.first_lsn, finding.last_lsn, finding.cause, false,
               FailureTraits{.has_unconfirmed_free_space = *finding.has_wrong_free_space}}}};
}

// The findings of a log form a list, which a shard can read without the entries between them.
struct FindingEntry {
  LogPosition previous;  // All zeros in the first.
  LogFinding finding;
  // The findings at distances 2, 4, 8 and so on, as far as the leader has known them. They only let
  // a shard read the list concurrently.
  Since<8, std::vector<LogPosition>> earlier_positions;
};

struct LogEntry {
  LogPosition position;
  postgres::WalCursor start_cursor;  // Before this entry, so that decoding can start here.
  std::variant<AppendEntry, WriterEntry, MapEntry, MembershipEntry, AuditFinding, FindingEntry>
      body;

  [[nodiscard]] bool has_finding() const {
    return std::holds_alternative<FindingEntry>(body) || std::holds_alternative<AuditFinding>(body);
  }
  // Requires has_finding.
  [[nodiscard]] LogFinding get_finding() const {
    if (const auto* entry = std::get_if<FindingEntry>(&body)) return entry->finding;
    LogFinding finding = make_finding(std::get<AuditFinding>(body));
    finding.failed_keys.front().traits = parse_legacy_cause(finding.failed_keys.front().cause);
    return finding;
  }

  // Returns nullptr unless this is an AppendEntry with such content.
  template <typename Content>
  [[nodiscard]] const Content* find_content() const {
    const auto* append = std::get_if<AppendEntry>(&body);
    return append != nullptr ? std::get_if<Content>(&append->content) : nullptr;
  }
};

using LogEntryPtr = std::shared_ptr<const LogEntry>;

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::LogPosition);
