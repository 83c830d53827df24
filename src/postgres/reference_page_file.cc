#include "postgres/reference_page_file.h"

namespace pagestore::reference {
namespace {

Failure make_file_error(std::string_view cause) {
  return make_error(
      ErrorCode::kIoError,
      "the pages of a relation that exceeds the memory limit need a file in TMPDIR: {}", cause);
}

}  // namespace

Result<PageFile::SlotPtr> PageFile::write_page(const Page& page) {
  if (!file_) {
    std::error_code error;
    const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
    if (error) return make_file_error(error.message());
    Result<BlockingFile> file = BlockingFile::open(directory, O_RDWR | O_TMPFILE);
    if (!file) return make_file_error(file.error().message);
    file_ = std::move(*file);
  }
  if (free_offsets_.empty())
    free_offsets_.push_back(std::exchange(end_offset_, end_offset_ + kPageSize));
  const uint64_t offset = free_offsets_.back();
  if (const Status status = file_->write_at(offset, page); !status)
    return make_file_error(status.error().message);
  free_offsets_.pop_back();
  return SlotPtr(new Slot{offset, compute_crc32c(page)}, [this](const Slot* slot) {
    free_offsets_.push_back(slot->offset);
    delete slot;
  });
}

Status PageFile::read_page(const Slot& slot, Page& page) const {
  const Result<size_t> byte_count = file_->read_at(slot.offset, page);
  if (!byte_count) return make_file_error(byte_count.error().message);
  if (*byte_count == kPageSize && compute_crc32c(page) == slot.crc) return {};
  return make_file_error(fmt::format("the page at offset={} fails its CRC", slot.offset));
}

}  // namespace pagestore::reference
