#include "wal_source/tar_reader.h"

#include <archive.h>
#include <archive_entry.h>

namespace pagestore::wal_source {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kBlockBytes = 512;
constexpr int64_t kEndMarkerBytes = 2 * kBlockBytes;
// GNU tar and bsdtar pad an archive to a multiple of this. pg_basebackup does not.
constexpr int64_t kRecordBytes = 20 * kBlockBytes;
// Less than a member with one page takes.
constexpr int64_t kMaxExtendedHeaderBytes = 16 * kBlockBytes;

fs::file_type get_file_type(archive_entry* entry) {
  if (archive_entry_hardlink(entry) != nullptr) return fs::file_type::unknown;
  const auto type = archive_entry_filetype(entry);
  if (type == AE_IFREG) return fs::file_type::regular;
  if (type == AE_IFDIR) return fs::file_type::directory;
  return type == AE_IFLNK ? fs::file_type::symlink : fs::file_type::unknown;
}

}  // namespace

TarReader::TarReader(std::string name) : name_(std::move(name)), handle_(archive_read_new()) {
  archive_read_support_format_tar(handle_);
}

TarReader::~TarReader() { archive_read_free(handle_); }

Result<std::unique_ptr<TarReader>> TarReader::open_file(const BlockingFile& file,
                                                        std::shared_ptr<Status> padding_status) {
  std::unique_ptr<TarReader> reader(new TarReader(file.get_path().filename()));
  reader->padding_status_ = std::move(padding_status);
  // Zeros in place of a header would otherwise end the archive without an error.
  archive_read_set_options(reader->handle_, "tar:read_concatenated_archives");
  archive_read_support_filter_gzip(reader->handle_);
  archive_read_support_filter_lz4(reader->handle_);
  archive_read_support_filter_zstd(reader->handle_);
  const std::string path = file.get_descriptor_path();
  if (archive_read_open_filename(reader->handle_, path.c_str(), kMiB) == ARCHIVE_OK) return reader;
  return reader->make_archive_error();
}

Result<std::unique_ptr<TarReader>> TarReader::open_stream(std::string name, ByteSource source) {
  std::unique_ptr<TarReader> reader(new TarReader(std::move(name)));
  reader->source_ = std::move(source);
  const int result =
      archive_read_open(reader->handle_, reader.get(), nullptr, read_from_source, nullptr);
  if (result == ARCHIVE_OK) return reader;
  return reader->make_archive_error();
}

ssize_t TarReader::read_from_source(archive* /*handle*/, void* context, const void** bytes) {
  auto& reader = *static_cast<TarReader*>(context);
  reader.source_bytes_ = reader.source_();
  if (!reader.source_bytes_) return ARCHIVE_FATAL;
  *bytes = reader.source_bytes_->data();
  return reader.source_bytes_->size();
}

Failure TarReader::make_archive_error() const {
  if (!source_bytes_) return Failure(source_bytes_.error());
  const char* cause = archive_error_string(handle_);
  return make_error(ErrorCode::kCorruption, "cannot read the archive {}: {}", name_,
                    cause != nullptr ? cause : "it is truncated");
}

// libarchive accepts an end without the marker, and skips any number of zeros before a header.
Status TarReader::check_skipped_bytes(bool is_end) const {
  if (source_) return {};  // The replication protocol delimits a stream.
  const int64_t start_offset = archive_read_header_position(handle_);
  const int64_t end_offset = archive_filter_bytes(handle_, 0);
  const int64_t byte_count = end_offset - start_offset;
  const bool is_padded = end_offset % kRecordBytes == 0 && byte_count > kEndMarkerBytes &&
                         byte_count < kEndMarkerBytes + kRecordBytes;
  const bool is_ustar = archive_format(handle_) == ARCHIVE_FORMAT_TAR_USTAR;
  if (is_end ? byte_count == kEndMarkerBytes || is_padded
             : byte_count <= (is_ustar ? kBlockBytes : kMaxExtendedHeaderBytes)) {
    return {};
  }
  Status status =
      make_error(ErrorCode::kCorruption,
                 "the archive {} is truncated or overwritten with zeros: the {} at offset={} "
                 "has byte_count={}",
                 name_, is_end ? "end marker" : "header", start_offset, byte_count);
  if (!is_end || byte_count < kEndMarkerBytes) return status;
  *padding_status_ = std::move(status);
  return {};
}

Result<std::optional<TarReader::Entry>> TarReader::read_entry() {
  archive_entry* entry = nullptr;
  const int result = archive_read_next_header(handle_, &entry);
  if (result == ARCHIVE_EOF) {
    RETURN_IF_ERROR(check_skipped_bytes(/*is_end=*/true));
    return std::nullopt;
  }
  // A warning is about the encoding of a name.
  if ((result != ARCHIVE_OK && result != ARCHIVE_WARN) || !archive_entry_pathname(entry)) {
    return make_archive_error();
  }
  RETURN_IF_ERROR(check_skipped_bytes(/*is_end=*/false));
  return Entry{archive_entry_pathname(entry), get_file_type(entry),
               static_cast<uint64_t>(archive_entry_size(entry))};
}

Status TarReader::read_bytes(MutableByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = archive_read_data(handle_, bytes.data(), bytes.size());
    if (size <= 0) return make_archive_error();
    bytes = bytes.subspan(size);
  }
  return {};
}

}  // namespace pagestore::wal_source
