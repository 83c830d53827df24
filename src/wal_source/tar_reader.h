// Reads a tar archive sequentially through libarchive.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/blocking_file.h"

struct archive;

namespace pagestore::wal_source {

class TarReader {
 public:
  // Returns the next bytes of the archive, and an empty buffer at its end.
  using ByteSource = std::function<Result<Buffer>()>;

  struct Entry {
    std::string path;
    std::filesystem::file_type type = std::filesystem::file_type::unknown;
    uint64_t size = 0;
  };

  // The file may be compressed with gzip, LZ4 or Zstandard. Padding above tar's default is
  // indistinguishable from zeroed members, so read_entry stores an error for it in padding_status.
  static Result<std::unique_ptr<TarReader>> open_file(const BlockingFile& file,
                                                      std::shared_ptr<Status> padding_status);
  static Result<std::unique_ptr<TarReader>> open_stream(std::string name, ByteSource source);
  ~TarReader();

  // Returns the archive's file name, for example "base.tar.gz".
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Skips the rest of the current entry. Returns nullopt after the last.
  Result<std::optional<Entry>> read_entry();
  // Fills bytes from the current entry, or fails.
  Status read_bytes(MutableByteSpan bytes);

 private:
  explicit TarReader(std::string name);
  static ssize_t read_from_source(archive* handle, void* context, const void** bytes);
  [[nodiscard]] Failure make_archive_error() const;
  [[nodiscard]] Status check_skipped_bytes(bool is_end) const;

  const std::string name_;
  archive* const handle_;
  ByteSource source_;
  Result<Buffer> source_bytes_;
  std::shared_ptr<Status> padding_status_;  // Null for a stream.
};

}  // namespace pagestore::wal_source
