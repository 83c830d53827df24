#include "tools/generator/model/sequencer.h"

#include "base/codec.h"
#include "postgres/page_mask.h"
#include "tools/generator/model/model_page.h"

namespace pagestore::generator {
namespace {

// [i][v] is the change of a page's digest when byte i of its LSN changes from 0 to v.
using LsnDigestTable = std::array<std::array<uint32_t, 256>, sizeof(Lsn)>;

LsnDigestTable make_lsn_digest_table() {
  ModelPage page;
  page.initialize();
  const uint32_t base_digest = postgres::compute_page_digest(Fork::kMain, page.bytes);
  LsnDigestTable table{};
  for (size_t bit_index = 0; bit_index < 64; ++bit_index) {
    store_page_lsn(page.bytes.data(), Lsn{uint64_t{1} << bit_index});
    const uint32_t change = postgres::compute_page_digest(Fork::kMain, page.bytes) ^ base_digest;
    for (size_t value = 0; value < 256; ++value) {
      if ((value >> bit_index % 8 & 1) != 0) table[bit_index / 8][value] ^= change;
    }
  }
  return table;
}

// Converts the digest of a page with pd_lsn = 0 to its digest with pd_lsn = lsn.
uint32_t add_lsn_to_digest(uint32_t digest, Fork fork, Lsn lsn) {
  static const LsnDigestTable table = make_lsn_digest_table();
  // Masking clears an empty map page together with its pd_lsn.
  if (fork != Fork::kMain && digest == get_zero_page_digest()) return digest;
  for (size_t index = 0; index < table.size(); ++index) {
    digest ^= table[index][lsn.value >> 8 * index & 0xFF];
  }
  return digest;
}

void resolve_probes(const std::vector<DraftProbe>& drafts, const std::vector<PageLsns>& page_lsns,
                    std::vector<Probe>& probes) {
  for (const DraftProbe& draft : drafts) {
    Probe& probe = probes.emplace_back(draft.probe);
    if (!draft.slot) continue;
    const PageLsns& lsns = page_lsns[*draft.slot];
    probe.expected_value =
        add_lsn_to_digest(*probe.expected_value, probe.key.fork, lsns.header_lsn);
    probe.modified_lsn = lsns.modified_lsn;
  }
}

}  // namespace

Sequencer::Sequencer(const ComputeOptions& options)
    : random_(options.seed, options.partition_count), page_lsns_(options.partition_count) {}

Append Sequencer::assemble_append(std::span<Slice> slices) {
  CHECK(slices.size() == page_lsns_.size());
  Append append;
  append.chunk.start_lsn = get_cursor().end_lsn;
  Bytes digests;
  for (size_t index = 0; index < slices.size(); ++index) {
    Slice& slice = slices[index];
    write_slice(slice, page_lsns_[index], append.record_count, digests);
    append.record_count += slice.records.size();
    for (size_t kind = 0; kind < kProbeKindCount; ++kind) {
      resolve_probes(slice.probes[kind], page_lsns_[index], append.probes.by_kind[kind]);
    }
    for (const auto& scan : slice.scans) {
      resolve_probes(scan, page_lsns_[index], append.probes.scans.emplace_back());
    }
  }
  for (std::vector<Probe>& probes : append.probes.by_kind) random_.shuffle(probes);
  append.end_lsn = get_cursor().end_lsn;
  append.chunk.bytes = writer_.take_chunk();
  append.chunk.digests = std::move(digests);
  return append;
}

void Sequencer::write_slice(Slice& slice, std::vector<PageLsns>& page_lsns,
                            uint32_t first_record_index, Bytes& digests) {
  for (const DraftBlock& block : slice.blocks) {
    if (block.slot >= page_lsns.size()) page_lsns.resize(block.slot + 1);
    __builtin_prefetch(&page_lsns[block.slot]);
  }
  uint32_t record_index = first_record_index;
  std::span<const DraftBlock> remaining_blocks = slice.blocks;
  for (const DraftRecord& draft : slice.records) {
    const auto blocks = remaining_blocks.first(draft.block_count);
    remaining_blocks = remaining_blocks.subspan(draft.block_count);
    const Lsn end_lsn = write_record(draft, blocks, slice.payload, page_lsns);
    for (const DraftBlock& block : blocks) {
      page_lsns[block.slot].modified_lsn = end_lsn;
      Lsn& page_lsn = page_lsns[block.slot].header_lsn;
      const Lsn previous_lsn = std::exchange(page_lsn, block.sets_lsn ? end_lsn : page_lsn);
      if (!block.has_digests) continue;
      const Fork fork = block.key.fork;
      append_fixed(digests,
                   RecordDigest{record_index,
                                block.target,
                                {add_lsn_to_digest(block.digests.before, fork, previous_lsn),
                                 add_lsn_to_digest(block.digests.after, fork, page_lsn)}});
    }
    ++record_index;
  }
}

Lsn Sequencer::write_record(const DraftRecord& draft, std::span<const DraftBlock> blocks,
                            Bytes& payload, std::vector<PageLsns>& page_lsns) {
  references_.clear();
  for (const DraftBlock& block : blocks) {
    if (block.is_new) page_lsns[block.slot] = {};
    if (block.target >= RecordDigest::kFirstVmClearTarget) continue;
    postgres::BlockReference& reference = references_.emplace_back();
    reference.id = block.target;
    reference.key = block.key;
    reference.will_initialize = block.will_initialize;
    const MutableByteSpan data(payload.data() + block.data.offset, block.data.size);
    if (block.has_image) {
      // As in PostgreSQL, an image has the pd_lsn of the previous change.
      store_page_lsn(data.data(), page_lsns[block.slot].header_lsn);
      reference.image = {.bytes = data,
                         .hole_offset = block.hole_offset,
                         .hole_length = block.hole_length,
                         .is_applied = true};
    } else {
      reference.data = data;
    }
  }
  return writer_.append_record(
      {.transaction_id = draft.transaction_id,
       .resource_manager = draft.resource_manager,
       .info = draft.info,
       .main_data = {payload.data() + draft.main_data.offset, draft.main_data.size},
       .blocks = references_});
}

}  // namespace pagestore::generator
