#pragma once

#include "tools/generator/compute_options.h"
#include "tools/generator/model/model_page.h"
#include "tools/generator/model/slice.h"

namespace pagestore::generator {

enum class ResourceManager : uint8_t {
  kXlog = 0,
  kTransaction = 1,
  kStorage = 2,
  kHeap2 = 9,
  kHeap = 10,
  kBtree = 11,
};

enum class BlockUse : uint8_t {
  kChange,            // Sets pd_lsn; has an image after a checkpoint.
  kInitialize,        // Redo does not read the previous page.
  kImage,             // Always has an image.
  kChangeWithoutLsn,  // Leaves pd_lsn, and never has an image.
};

// Collects the records of a Slice. A caller first changes the pages, then calls begin_record and
// appends the main data, then calls add_block for each page and appends that block's data.
class RecordBuilder {
 public:
  explicit RecordBuilder(const ComputeOptions& options);

  void begin_record(ResourceManager resource_manager, uint8_t info, uint32_t transaction_id = 0);
  // Returns true if the block has an image, which replaces its data and its redo.
  bool add_block(uint8_t id, ModelPage& page, BlockUse use = BlockUse::kChange);
  // Adds the first version of a page, without digests. The pages of one record can share a slot.
  void add_static_image(uint8_t id, const ModelPage& page);
  // Reports the clear_index-th implicit VM clear of the record. Follows all blocks.
  void add_vm_clear(uint8_t clear_index, ModelPage& page);

  void append_bytes(ByteSpan bytes) {
    if (section_ == nullptr) return;
    slice_.payload.append(bytes);
    section_->size += bytes.size();
    record_bytes_ += bytes.size();
  }
  // Appends the values without padding.
  template <typename... Values>
  void append_fields(const Values&... values) {
    std::array<uint8_t, (sizeof(Values) + ...)> bytes;
    uint8_t* address = bytes.data();
    ((store(address, values), address += sizeof(Values)), ...);
    append_bytes(bytes);
  }

  // Returns the size of all records so far, without WAL page headers.
  [[nodiscard]] uint64_t get_total_bytes() const {
    return finished_bytes_ + (record_bytes_ + 7) / 8 * 8;
  }
  [[nodiscard]] const Slice& get_slice() const { return slice_; }
  [[nodiscard]] Slice take_slice();

 private:
  void count_block_header();
  DraftBlock& add_draft(uint8_t target, const ModelPage& page);
  DraftBlock& add_target(uint8_t target, ModelPage& page);
  void append_image(DraftBlock& block, const ModelPage& page);

  bool emits_digests_;
  uint64_t checkpoint_interval_bytes_;  // Of this partition's records.
  Slice slice_;
  PayloadRange* section_ = nullptr;  // Receives appended bytes; nullptr discards them.
  uint64_t finished_bytes_ = 0;
  uint64_t record_bytes_ = 0;
};

}  // namespace pagestore::generator
