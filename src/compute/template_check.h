// CREATE DATABASE with STRATEGY WAL_LOG logs each page without the bytes between pd_lower and
// pd_upper. The page repairs cover PostgreSQL's own access methods. This refuses a template in
// which an access method of an extension has such bytes.
#pragma once

#include <map>

#include "compute/cache/database_store.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

// The statement's process creates PG_VERSION, opens the template's relation map, flushes the WAL,
// and then creates the relations. No session can change the template meanwhile.
class TemplateCheck {
 public:
  TemplateCheck(DatabaseStore& store, FileTree& tree, uint16_t major_version)
      : store_(store), tree_(tree), major_version_(major_version) {}

  // Is called before PG_VERSION is created in the new database's directory.
  void start_copy(const std::string& directory_path) { copies_[directory_path] = {}; }
  void cancel_copy(const std::string& directory_path) { copies_.erase(directory_path); }
  void record_open(std::string_view file_path, pid_t caller_id);
  // Is called before any relation file is created. Reads the template for the first one of a copy.
  Task<Reply<>> check_copy(std::string directory_path);

 private:
  struct Copy {
    std::optional<pid_t> process_id;
    std::string template_map_path;
  };

  Task<Status> scan_fork(ForkId fork_id, std::function<void(Page&)> consume_page);
  Task<Result<std::vector<postgres::ClassRow>>> read_class_rows(std::string map_path);
  // Returns a fork with bytes that the copy would lose.
  Task<Result<std::optional<ForkId>>> find_nonstandard_fork(std::string map_path);

  DatabaseStore& store_;
  FileTree& tree_;
  const uint16_t major_version_;
  std::map<std::string, Copy> copies_;  // By the path of the new directory.
};

}  // namespace pagestore::compute
