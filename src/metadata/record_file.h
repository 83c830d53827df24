// Small files of a data directory that hold one versioned record.
#pragma once

#include <optional>

#include "base/codec.h"
#include "runtime/disk.h"
#include "runtime/task.h"

namespace pagestore {

// Returns nothing if the file does not exist. A record with several versions needs decode_content.
template <typename Record>
Task<Result<std::optional<Record>>> load_record_file(
    Disk& disk, std::string path, Result<Record> (*decode_content)(Buffer) = nullptr) {
  constexpr size_t kMaxFileBytes = 4 * kKiB;
  const Result<std::shared_ptr<File>> file = co_await disk.open(path, {});
  if (!file && file.error().code == ErrorCode::kNotFound) co_return std::nullopt;
  if (!file) co_return Failure(file.error());
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await (*file)->read(0, kMaxFileBytes));
  Result<Record> record = decode_content != nullptr
                              ? decode_content(bytes)
                              : decode_versioned<Record>(Record::kFormat, bytes);
  if (!record) co_return wrap_error(record.error(), "{}: {}", path, record.error().message);
  co_return std::move(*record);
}

// Replaces the file atomically and durably. Its directory exists.
template <typename Record>
Task<Status> store_record_file(Disk& disk, std::string path, Record record) {
  const std::string temporary_path = path + ".new";
  CO_RETURN_IF_ERROR(co_await disk.remove(temporary_path));
  CO_ASSIGN_OR_RETURN(const auto file, co_await disk.open(temporary_path, {.creates_file = true}));
  CO_RETURN_IF_ERROR(co_await file->write(0, {encode_versioned(Record::kFormat, record)}));
  CO_RETURN_IF_ERROR(co_await file->sync());
  CO_RETURN_IF_ERROR(co_await disk.rename(temporary_path, path));
  co_return co_await disk.sync_directory(path.substr(0, path.rfind('/')));
}

}  // namespace pagestore
