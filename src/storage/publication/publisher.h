// Claims a writer term, uploads layers and manifests, and publishes the pointer.
#pragma once

#include <set>

#include "storage/store_state.h"

namespace pagestore::storage {

class Publisher {
 public:
  static constexpr size_t kMaxConcurrentUploadCount = 4;

  // While it exists, the collector spares every object whose name is allocated after its creation.
  class Reservation {
   public:
    explicit Reservation(Publisher& publisher);
    Reservation(const Reservation&) = delete;
    ~Reservation();

   private:
    Publisher& publisher_;
    std::multiset<uint64_t>::iterator entry_;
  };

  explicit Publisher(StoreState& state) : state_(state) {}

  // The shard has a writer term.
  [[nodiscard]] std::string allocate_name(std::string_view extension);
  // Asks for the publication of the present position, once the in-memory layers are flushed.
  void request_publication() { requested_index_ = state_.get_position().index; }
  [[nodiscard]] uint64_t get_requested_index() const { return requested_index_; }

  [[nodiscard]] bool needs_publication() const;
  // Each makes one attempt. kFenced demotes the shard.
  Task<Status> claim_term();
  Task<Status> publish_layers();
  // For a file of the store's layer set.
  Task<Status> upload_provisional_file(LayerFile& file);

 private:
  // The objects of one publication share one confirmation (journal/requests-follow-bytes.md).
  struct Upload {
    std::string name;
    LayerFile* file = nullptr;  // Null unless the object is a layer file.
  };
  using Uploads = std::vector<Upload>;

  Task<Status> upload_file(LayerFile& file, Uploads& uploads);
  Task<Status> upload_content(std::string name, Buffer content, Uploads& uploads);
  Task<Buffer> encode_manifest(const LayerSet& layers);
  // Uploads the new files of layers and their manifest, and completes the manifest's name and CRC
  // in pointer.
  Task<Status> upload_layers(const LayerSet& layers, Buffer manifest, ManifestPointer& pointer,
                             Uploads& uploads);
  Task<Status> confirm_uploads(Uploads uploads);
  Task<Status> confirm_provisional_files(std::vector<LayerFile*> files);
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer);

  StoreState& state_;
  uint64_t requested_index_ = 0;
  uint64_t next_sequence_ = 0;  // Continues across terms.
  std::multiset<uint64_t> reserved_sequences_;
  bool is_outcome_unknown_ = false;  // Of the last call of publish_pointer.
};

}  // namespace pagestore::storage
