// Holds the pages of a ReferenceReplayer that exceed its memory.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/blocking_file.h"
#include "base/page_key.h"

namespace pagestore::reference {

// An unnamed file in the temporary directory, which the first write creates. Outlives its slots.
class PageFile {
 public:
  struct Slot {
    uint64_t offset = 0;
    uint32_t crc = 0;
  };
  // The last copy frees the slot.
  using SlotPtr = std::shared_ptr<const Slot>;

  // Both return kIoError. read_page may be called concurrently.
  Result<SlotPtr> write_page(const Page& page);
  Status read_page(const Slot& slot, Page& page) const;

 private:
  std::optional<BlockingFile> file_;
  uint64_t end_offset_ = 0;
  std::vector<uint64_t> free_offsets_;
};

}  // namespace pagestore::reference
