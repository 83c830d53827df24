#pragma once

#include <span>
#include <vector>

#include "postgres/wal_writer.h"
#include "protocol/log_entry.h"
#include "tools/generator/compute_options.h"
#include "tools/generator/model/random.h"
#include "tools/generator/model/slice.h"

namespace pagestore::generator {

struct Append {
  WalChunk chunk;
  Lsn end_lsn;
  uint32_t record_count = 0;
  ProbeSet probes;  // Expected values at end_lsn.
};

struct PageLsns {
  Lsn header_lsn;    // pd_lsn.
  Lsn modified_lsn;  // As Probe::modified_lsn.
};

// Assigns LSNs to the slices of all partitions, and tracks the pd_lsn of every page. A digest is a
// CRC and so linear, which lets this class add the contribution of pd_lsn without the page.
class Sequencer {
 public:
  explicit Sequencer(const ComputeOptions& options);

  // slices[i] is the next slice of partition i. Overwrites the pd_lsn of their images.
  [[nodiscard]] Append assemble_append(std::span<Slice> slices);

  [[nodiscard]] const postgres::WalCursor& get_cursor() const { return writer_.get_cursor(); }
  [[nodiscard]] Lsn get_page_lsn(size_t partition_index, uint32_t slot) const {
    return page_lsns_[partition_index][slot].header_lsn;
  }

 private:
  Lsn write_record(const DraftRecord& draft, std::span<const DraftBlock> blocks, Bytes& payload,
                   std::vector<PageLsns>& page_lsns);
  void write_slice(Slice& slice, std::vector<PageLsns>& page_lsns, uint32_t first_record_index,
                   Bytes& digests);

  Random random_;
  postgres::WalWriter writer_;
  std::vector<std::vector<PageLsns>> page_lsns_;  // By partition, then by slot.
  std::vector<postgres::BlockReference> references_;
};

}  // namespace pagestore::generator
