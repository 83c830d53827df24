#pragma once

#include "base/metrics.h"

namespace pagestore::storage {

// All instances refer to the same metrics of the process.
struct StorageMetrics {
  Counter& cache_hits = get_read_counter("hit");
  Counter& cache_updates = get_read_counter("update");
  Counter& cache_misses = get_read_counter("miss");
  Counter& layer_probes =
      get_counter("storage_layer_probes_total", "Lookups of a key in the filter of a layer.");
  Counter& block_reads =
      get_counter("storage_block_reads_total", "Reads of data blocks for single keys.");
  Counter& miss_blocks = get_awaited_block_counter("miss");
  Counter& update_blocks = get_awaited_block_counter("update");
  Counter& index_reads = get_counter("storage_index_reads_total", "Misses of the index cache.");
  Counter& replayed_pieces = get_counter("storage_replayed_pieces_total", "Applied by reads.");
  Counter& listed_fsm_lookups = get_fsm_lookup_counter("entries");
  Counter& replayed_fsm_lookups = get_fsm_lookup_counter("replay");
  Counter& fsm_entries_read =
      get_counter("storage_fsm_entries_read_total", "FSM entries that lookups have visited.");
  Counter& resolved_truncations = get_counter("storage_fsm_truncations_resolved_total",
                                              "Truncations replayed on FSM pages and sizes.");
  Counter& ingested_bytes = get_counter("storage_ingested_bytes_total", "Bytes of pieces.");
  Counter& flushed_bytes = get_write_counter("flush");
  Counter& compacted_bytes = get_write_counter("compaction");
  Counter& summary_bytes = get_write_counter("summary");
  Counter& fetched_bytes =
      get_counter("storage_fetched_bytes_total", "Layer bytes read from the object store.");
  Counter& read_back_bytes =
      get_counter("storage_read_back_bytes_total",
                  "Stored layer bytes checked before the deletion of their source.");
  Counter& ingest_images = get_image_counter("ingest");
  Counter& merge_images = get_image_counter("merge");
  Counter& dependent_images = get_image_counter("dependent");
  Counter& retention_images = get_image_counter("retention");
  Counter& image_failures =
      get_counter("storage_image_failures_total", "Images omitted because replay failed.");
  Counter& verified_versions =
      get_counter("storage_verified_versions_total", "Checked by the background verifier.");
  Gauge& verification_lag_bytes =
      get_gauge("storage_verification_lag_bytes",
                "Log from the oldest unchecked evidence of each primary to its position.");
  Counter& memory_corruptions = get_corruption_counter("memory");
  Counter& disk_corruptions = get_corruption_counter("disk_cache");
  Counter& object_corruptions = get_corruption_counter("object_store");
  Counter& disk_errors = get_counter("storage_disk_errors_total", "Failures of the cache disk.");
  Counter& publications = get_counter("storage_publications_total", "Published pointers.");
  Counter& dropped_tails = get_counter("storage_dropped_tails_total",
                                       "Rewinds of secondaries whose memory a primary needed.");
  Counter& write_buffer_visits = get_counter("storage_write_buffer_visits_total",
                                             "Stores examined for a flush under memory pressure.");
  Counter& background_failures =
      get_counter("storage_background_failures_total", "Failed flushes, merges and publications.");
  Gauge& quarantine_entries = get_gauge("storage_quarantine_entries",
                                        "Failed keys and lost key ranges of the loaded shards.");
  Gauge& layers = get_gauge("storage_layers", "Stored layers of the loaded shards.");
  Gauge& stored_bytes =
      get_gauge("storage_stored_bytes", "Of the layers of primaries, compressed.");
  Gauge& retained_piece_bytes = get_piece_gauge("retained");
  Gauge& expired_piece_bytes = get_piece_gauge("expired");
  Gauge& write_buffer_bytes = get_gauge("storage_write_buffer_bytes", "Of in-memory layers.");
  Gauge& disk_cache_bytes = get_gauge("storage_disk_cache_bytes", "Of local layer files.");

 private:
  static Counter& get_read_counter(const std::string& outcome) {
    return get_counter("storage_reads_total", "Reads of a value, by page cache outcome.",
                       {{"cache", outcome}});
  }
  static Counter& get_awaited_block_counter(const std::string& outcome) {
    return get_counter("storage_awaited_blocks_total",
                       "Reads of data blocks for reads of a value, by page cache outcome.",
                       {{"cache", outcome}});
  }
  static Counter& get_fsm_lookup_counter(const std::string& source) {
    return get_counter("storage_fsm_lookups_total", "Lookups of FSM updates.",
                       {{"source", source}});
  }
  static Counter& get_write_counter(const std::string& cause) {
    return get_counter("storage_written_bytes_total", "Bytes of new layer files.",
                       {{"cause", cause}});
  }
  static Gauge& get_piece_gauge(const std::string& state) {
    return get_gauge("storage_piece_bytes", "In the layers of primaries, before compression.",
                     {{"state", state}});
  }
  static Counter& get_image_counter(const std::string& cause) {
    return get_counter("storage_images_total", "Images created.", {{"cause", cause}});
  }
  static Counter& get_corruption_counter(const std::string& location) {
    return get_counter("storage_corruptions_total", "Blocks and pages that failed their CRC.",
                       {{"location", location}});
  }
};

}  // namespace pagestore::storage
