// A set of versions that await verification, ordered both by page and by LSN.
#pragma once

#include <absl/container/btree_set.h>

#include <tuple>
#include <vector>

#include "sharding/piece.h"

namespace pagestore::storage {

// A version that has not yet been compared with its evidence.
struct PendingVersion {
  PageKey key;
  Lsn lsn;
  // The piece at lsn is a base whose evidence describes only the value before it.
  bool affects_only_earlier_lsns = false;
};

class EvidenceIndex {
 public:
  struct LsnOrder {
    bool operator()(const PendingVersion& left, const PendingVersion& right) const {
      return std::tie(left.lsn, left.key) < std::tie(right.lsn, right.key);
    }
  };
  using VersionsByLsn = absl::btree_set<PendingVersion, LsnOrder>;

  void add_version(const PendingVersion& version) {
    versions_by_lsn_.insert(versions_by_lsn_.end(), version);
    versions_by_page_.insert(version);
  }
  void remove_version(const PendingVersion& version) {
    versions_by_lsn_.erase(version);
    versions_by_page_.erase(version);
  }
  [[nodiscard]] const VersionsByLsn& get_versions() const { return versions_by_lsn_; }
  // Returns kMaxLsn if the set is empty.
  [[nodiscard]] Lsn get_first_lsn() const {
    return versions_by_lsn_.empty() ? kMaxLsn : versions_by_lsn_.begin()->lsn;
  }
  // Returns the versions of key in every directory.
  [[nodiscard]] std::vector<PendingVersion> find_versions(PageKey key) const {
    key.relation.directory = {};
    std::vector<PendingVersion> versions;
    for (auto version = versions_by_page_.lower_bound({key});
         version != versions_by_page_.end() && get_page_id(version->key) == get_page_id(key);
         ++version) {
      versions.push_back(*version);
    }
    return versions;
  }

 private:
  // Equal for a page and its copies in other directories.
  static std::tuple<uint32_t, Fork, BlockNumber> get_page_id(const PageKey& key) {
    return {key.relation.relation_number, key.fork, key.block};
  }
  struct PageOrder {
    bool operator()(const PendingVersion& left, const PendingVersion& right) const {
      return std::tuple(get_page_id(left.key), left.key.relation.directory, left.lsn) <
             std::tuple(get_page_id(right.key), right.key.relation.directory, right.lsn);
    }
  };

  VersionsByLsn versions_by_lsn_;
  absl::btree_set<PendingVersion, PageOrder> versions_by_page_;
};

}  // namespace pagestore::storage
