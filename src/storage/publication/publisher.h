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
  Task<Status> upload_file(LayerFile& file, bool is_provisional = false);

 private:
  // Returns the manifest's content.
  Task<Result<Buffer>> upload_manifest(const LayerSet& layers, ManifestPointer& pointer);
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer);

  StoreState& state_;
  uint64_t requested_index_ = 0;
  uint64_t next_sequence_ = 0;  // Continues across terms.
  std::multiset<uint64_t> reserved_sequences_;
  bool is_outcome_unknown_ = false;  // Of the last call of publish_pointer.
};

}  // namespace pagestore::storage
