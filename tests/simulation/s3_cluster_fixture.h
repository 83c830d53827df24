// A cluster on the simulator's S3 server. Sizes and rates of log are 1/256 of the defaults, so the
// requests of each second are those of the full size.
#pragma once

#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {

constexpr size_t kScaleDivisor = 256;
constexpr size_t kRowBytes = 1000;  // Of WAL.

class S3ClusterFixture : public SmallClusterFixture {
 protected:
  struct Source {
    std::shared_ptr<Database> database;
    std::unique_ptr<Writer> writer;
    postgres::WalWriter wal{postgres::make_initial_cursor()};
    BlockNumber row_count = 0;
    BlockNumber page_count = 64;
  };

  S3ClusterFixture() { store.model_s3(); }

  void scale_log_options() {
    LogOptions& log = options.log;
    for (size_t* size : {&log.segment_bytes, &log.retained_journal_bytes, &log.archive_object_bytes,
                         &log.max_copied_tail_bytes, &log.min_copied_tail_bytes}) {
      *size /= kScaleDivisor;
    }
    log.max_frame_bytes = log.segment_bytes / 2;
    log.archive_compression = Compression::kNone;
    store.s3_model->connection_bytes_per_second /= kScaleDivisor;
  }

  Source& create_source(const CreateDatabaseRequest& request) {
    Source& source = sources.emplace_back();
    source.database = simulator.run_task(client->create_database(request)).value();
    source.writer = simulator.run_task(source.database->open_writer()).value();
    EXPECT_TRUE(simulator.run_task(source.writer->append(ImportEnd{source.wal.get_cursor()})));
    return source;
  }

  // Appends row_count rows at each interval, until the test ends.
  Task<> append_rows(Source& source, int row_count, Duration interval) {
    for (TimePoint time = runtime.get_time();; time += interval) {
      co_await sleep_for(runtime, std::max(time - runtime.get_time(), Duration()));
      const Lsn start_lsn = source.wal.get_cursor().end_lsn;
      for (int index = 0; index < row_count; ++index) {
        append_record(source.wal,
                      postgres::test_support::make_insert(source.row_count++ % source.page_count, 1,
                                                          std::string(kRowBytes - 50, 'r')));
      }
      EXPECT_TRUE(co_await source.writer->append(WalChunk{start_lsn, source.wal.take_chunk()}));
    }
  }

  Lsn get_retention_lsn(const Source& source) {
    const std::string key = make_database_key(source.database->get_route().database_id);
    return decode_record<DatabaseRecord>(simulator.get_metadata_store_state().entries.at(key))
        ->record.retention.lsn;
  }

  ObjectStoreState& store = simulator.get_object_store_state();
  std::list<Source> sources;
  TaskGroup tasks;
};

}  // namespace pagestore::simulation
