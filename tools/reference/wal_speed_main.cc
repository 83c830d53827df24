// wal_speed: measures the CPU time of each stage of WAL processing on one core. See README.md.
#include <CLI/CLI.hpp>
#include <ctime>

#include "postgres/block_change.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_writer.h"
#include "tools/reference/reference_files.h"
#include "wal_source/segment_reader.h"

namespace pagestore::reference {
namespace {

using postgres::DecodedRecord;
using postgres::WalCursor;
using CrcCheck = postgres::WalDecoder::CrcCheck;

constexpr size_t kRunCount = 7;

// The stored changes of one page, as a shard holds them.
struct PageHistory {
  Page first_page{};
  Bytes changes;
  std::vector<std::pair<size_t, Lsn>> sizes_and_lsns;
};

class SpeedTest {
 public:
  Status load_input(const std::string& base_backup_directory, const std::string& wal_directory) {
    ASSIGN_OR_RETURN(const WalCursor cursor, import_base_backup(base_, base_backup_directory));
    ASSIGN_OR_RETURN(auto reader, wal_source::SegmentReader::open(wal_directory, cursor, {}));
    while (true) {
      ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
      if (!chunk) break;
      record_count_ += chunk->record_count;
      chunks_.push_back(*chunk);
    }
    visit_changes([&](const WalCursor& position, const postgres::WalRecord& record, size_t index) {
      const auto [entry, is_new] = histories_.try_emplace(record.blocks[index].key);
      PageHistory& history = entry->second;
      if (is_new) history.first_page = base_.get_page(entry->first).value();
      const size_t offset = history.changes.size();
      postgres::append_block_change(history.changes, position, record, index);
      history.sizes_and_lsns.emplace_back(history.changes.size() - offset, record.end_lsn);
    });
    return {};
  }

  void print_results() {
    fmt::print("record_count={} page_count={}\n", record_count_, histories_.size());
    const auto ignore_record = [](const WalCursor&, const DecodedRecord&) {};
    measure_stage("decode with CRC", [&] { visit_records(CrcCheck::kVerify, ignore_record); });
    measure_stage("decode", [&] { visit_records(CrcCheck::kSkip, ignore_record); });
    measure_stage("decode and encode", [&] { encode_changes(); });
    measure_stage("decode and write", [&] { write_records(); });
    measure_stage("redo by page", [&] { redo_pages(); });
  }

 private:
  template <typename Visit>
  void visit_records(CrcCheck crc_check, Visit visit) {
    postgres::WalDecoder decoder(crc_check);
    for (const postgres::WalChunk& chunk : chunks_) {
      decoder.start_chunk(chunk.start_cursor, chunk.bytes);
      while (const DecodedRecord* decoded = decoder.read_record().value()) {
        visit(decoder.get_cursor(), *decoded);
      }
    }
  }

  template <typename Visit>
  void visit_changes(Visit visit) {
    visit_records(CrcCheck::kSkip, [&](const WalCursor& cursor, const DecodedRecord& decoded) {
      for (const postgres::BlockEffect& effect : decoded.effects.blocks) {
        visit(cursor, decoded.record, effect.block_index);
      }
    });
  }

  void encode_changes() {
    Bytes output;
    visit_changes([&](const WalCursor& cursor, const postgres::WalRecord& record, size_t index) {
      output.clear();
      postgres::append_block_change(output, cursor, record, index);
    });
  }

  void write_records() {
    postgres::WalWriter writer;
    visit_records(CrcCheck::kSkip, [&](const WalCursor&, const DecodedRecord& decoded) {
      writer.append_record(decoded.record);
      if (writer.get_chunk_size() >= 256 * kKiB) std::ignore = writer.take_chunk();
    });
  }

  void redo_pages() {
    for (const auto& [key, history] : histories_) {
      Page page = history.first_page;
      ByteSpan changes = history.changes;
      for (const auto& [size, end_lsn] : history.sizes_and_lsns) {
        const auto change = postgres::decode_block_change(changes.first(size), key, end_lsn);
        const auto result = postgres::redo_block(change.value(), page);
        CHECK(result, "the WAL must not truncate, drop or copy relations: {}", result.error());
        changes = changes.subspan(size);
      }
    }
  }

  template <typename Stage>
  void measure_stage(std::string_view name, Stage stage) {
    std::array<double, kRunCount> times_ns{};
    for (double& time_ns : times_ns) {
      const std::clock_t start = std::clock();
      stage();
      time_ns = 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC /
                static_cast<double>(record_count_);
    }
    std::ranges::sort(times_ns);
    fmt::print("{:18} ns per record: min={:.1f} median={:.1f} max={:.1f}\n", name, times_ns.front(),
               times_ns[kRunCount / 2], times_ns.back());
  }

  ReferenceReplayer base_;
  std::vector<postgres::WalChunk> chunks_;
  size_t record_count_ = 0;
  std::map<PageKey, PageHistory> histories_;
};

}  // namespace
}  // namespace pagestore::reference

int main(int argc, char** argv) {
  std::string base_backup_directory;
  std::string wal_directory;
  CLI::App app("Measures decoding, encoding, writing and redo of a WAL stream on one core.");
  app.add_option("--base-backup", base_backup_directory, "Plain-format pg_basebackup")->required();
  app.add_option("--wal-directory", wal_directory, "WAL segment files")->required();
  CLI11_PARSE(app, argc, argv);
  pagestore::reference::SpeedTest test;
  if (const auto status = test.load_input(base_backup_directory, wal_directory); !status) {
    fmt::print(stderr, "wal_speed: {}\n", status.error());
    return 1;
  }
  test.print_results();
  return 0;
}
