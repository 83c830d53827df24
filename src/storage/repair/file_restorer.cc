#include "storage/repair/file_restorer.h"

#include <algorithm>

#include "base/log.h"
#include "storage/repair/layer_salvager.h"

namespace pagestore::storage {
namespace {

constexpr size_t kWriteBytes = kMiB;

// Assembles one file on the local disk, from its blocks in the order of their offsets.
class FileRestorer {
 public:
  FileRestorer(StoreState& state, LayerPtr layer, LayerFile& file, const std::string& local_name)
      : context_(state.context),
        salvager_(state, std::move(layer)),
        file_(file),
        output_(context_.disk_cache.create_file(local_name)) {}
  FileRestorer(const FileRestorer&) = delete;
  ~FileRestorer() { context_.disk_cache.release_file(*output_, /*is_obsolete=*/true); }

  // Returns false if the file's header had another format_version.
  Task<Result<bool>> restore_file(FileInfo info, bool has_index, uint32_t format_version) {
    pending_bytes_.append(to_bytes(kLayerFileFormat.magic));
    append_fixed(pending_bytes_, format_version);
    CO_RETURN_IF_ERROR(co_await copy_subtree(info.root, has_index ? 2 : 0));
    const size_t padding_bytes = (0 - pending_bytes_.size()) % kDirectIoAlignment;
    std::fill_n(pending_bytes_.extend(padding_bytes), padding_bytes, 0);
    if (!pending_bytes_.empty()) CO_RETURN_IF_ERROR(co_await write_bytes(pending_bytes_.size()));
    if (crc_ != info.crc) co_return false;
    CO_RETURN_IF_ERROR(co_await context_.object_store.put_file(info.name, output_->get_path()));
    context_.object_store.close_object(info.name);
    co_return true;
  }

 private:
  // An index block follows the blocks that it refers to.
  Task<Status> copy_subtree(BlockReference block, int index_level_count) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await salvager_.read_block(file_, block));
    if (index_level_count > 0) {
      CO_ASSIGN_OR_RETURN(const IndexBlock index, IndexBlock::decode(bytes));
      for (const IndexEntry& entry : index.unpack_entries()) {
        CO_RETURN_IF_ERROR(co_await copy_subtree(entry.block, index_level_count - 1));
      }
    }
    pending_bytes_.append(bytes);
    if (pending_bytes_.size() < kWriteBytes) co_return {};
    co_return co_await write_bytes(pending_bytes_.size() / kWriteBytes * kWriteBytes);
  }

  Task<Status> write_bytes(size_t byte_count) {
    Bytes bytes = std::exchange(pending_bytes_, {});
    pending_bytes_.append(ByteSpan(bytes).subspan(byte_count));
    bytes.resize(byte_count);
    crc_ = compute_crc32c(bytes, crc_);
    return context_.disk_cache.append_to_file(*output_, std::move(bytes), crc_, IoClass::kRecovery);
  }

  StorageContext& context_;
  LayerSalvager salvager_;
  LayerFile& file_;
  const LayerFilePtr output_;
  Bytes pending_bytes_;
  uint32_t crc_ = 0;  // Of the bytes before pending_bytes_.
};

}  // namespace

Task<> restore_damaged_files(StoreState& state, Publisher& publisher, LayerPtr layer) {
  std::vector<FileInfo> infos;
  layer->info.visit_files([&](const FileInfo& info) { infos.push_back(info); });
  for (size_t index = 0; index < infos.size(); ++index) {
    LayerFile& file = *layer->files[index];
    if (!file.get_damage()) continue;
    const bool has_index = !layer->info.barrier_file || index + 1 < infos.size();
    Result<bool> is_restored = false;
    for (uint32_t version = kLayerFileFormat.version; version > 0 && is_restored && !*is_restored;
         --version) {
      if (state.versions.get_writer_term() == 0) co_return;  // This replica has been demoted.
      FileRestorer restorer(state, layer, file, publisher.allocate_name("layer"));
      is_restored = co_await restorer.restore_file(infos[index], has_index, version);
    }
    if (is_restored.value_or(false)) continue;
    log_warning(
        "layer_file_not_restored",
        {{"name", file.get_name()},
         {"error", is_restored ? "the file fails its CRC" : to_string(is_restored.error())}});
  }
}

}  // namespace pagestore::storage
