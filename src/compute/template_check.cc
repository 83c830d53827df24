#include "compute/template_check.h"

#include "compute/files/path_rules.h"
#include "postgres/data_directory.h"
#include "postgres/shared_catalog.h"

namespace pagestore::compute {
namespace {

constexpr size_t kPagesPerRead = 64;

}  // namespace

void TemplateCheck::record_open(std::string_view file_path, pid_t caller_id) {
  for (auto& [directory_path, copy] : copies_) {
    if (!copy.process_id) {
      if (file_path == directory_path + "/PG_VERSION") copy.process_id = caller_id;
    } else if (copy.process_id == caller_id && copy.template_map_path.empty() &&
               file_path.ends_with(postgres::kRelationMapFileName)) {
      copy.template_map_path = file_path;
    }
  }
}

Task<Reply<>> TemplateCheck::check_copy(std::string directory_path) {
  const auto copy = copies_.extract(directory_path);
  if (!copy || copy.mapped().template_map_path.empty()) co_return {};
  const auto fork_id = co_await find_nonstandard_fork(copy.mapped().template_map_path);
  if (!fork_id) co_return ErrorReply(std::errc::io_error);
  if (!*fork_id) co_return {};
  co_return refuse_change(
      fmt::format("the copy of an extension's data between pd_lower and pd_upper in {}",
                  postgres::get_segment_path({**fork_id}, major_version_)),
      "use CREATE DATABASE with STRATEGY FILE_COPY");
}

// Each read is at the newest LSN, so a long scan needs no lease.
Task<Status> TemplateCheck::scan_fork(ForkId fork_id, std::function<void(Page&)> consume_page) {
  CO_ASSIGN_OR_RETURN(const ForkSize size, co_await store_.read_current_size(fork_id));
  for (BlockNumber block = 0; block < size.block_count;) {
    std::vector<PageKey> keys;
    while (block < size.block_count && keys.size() < kPagesPerRead)
      keys.push_back(make_page_key(fork_id, block++));
    CO_ASSIGN_OR_RETURN(const std::vector<Buffer> pages,
                        co_await store_.read_pages(std::move(keys), store_.get_read_lsn(), Lsn{}));
    for (const Buffer& bytes : pages) {
      auto page = load<Page>(bytes.data());
      consume_page(page);
    }
  }
  co_return {};
}

Task<Result<std::vector<postgres::ClassRow>>> TemplateCheck::read_class_rows(std::string map_path) {
  const auto segment =
      postgres::parse_segment_path(map_path.substr(0, map_path.rfind('/')) + "/0", major_version_);
  std::optional<ForkId> fork_id;
  if (const Node* node = tree_.find_node(map_path); node != nullptr && node->content) {
    const std::shared_ptr<FileContent> content = node->content;
    const auto parts = co_await content->read_bytes(0, kPageSize);
    if (parts && !parts->empty())
      fork_id = postgres::find_shared_catalog(parts->front(), postgres::kClassCatalogOid);
  }
  if (!segment || !fork_id)
    co_return make_error(ErrorCode::kIoError, "cannot find pg_class in map_path={}", map_path);
  const DirectoryId directory = segment->fork_id.relation.directory;
  fork_id->relation.directory = directory;
  std::vector<postgres::ClassRow> rows;
  CO_RETURN_IF_ERROR(co_await scan_fork(*fork_id, [&](Page& page) {
    std::ranges::copy(postgres::parse_class_rows(page, directory, major_version_),
                      std::back_inserter(rows));
  }));
  co_return rows;
}

Task<Result<std::optional<ForkId>>> TemplateCheck::find_nonstandard_fork(std::string map_path) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await read_class_rows(std::move(map_path)));
  std::map<ForkId, uint32_t> method_oids;
  std::set<ForkId> method_catalog_ids;
  for (const postgres::ClassRow& row : rows) {
    if (row.access_method_oid >= postgres::kFirstUserOid)
      method_oids[row.fork_id] = row.access_method_oid;
    if (row.oid == postgres::kAccessMethodCatalogOid) method_catalog_ids.insert(row.fork_id);
  }
  if (method_oids.empty()) co_return std::nullopt;
  // Heap pages have stale bytes between the bounds.
  std::set<uint32_t> heap_method_oids;
  for (const ForkId& catalog_id : method_catalog_ids) {
    CO_RETURN_IF_ERROR(co_await scan_fork(catalog_id, [&](Page& page) {
      heap_method_oids.merge(postgres::parse_heap_method_oids(page));
    }));
  }
  for (const auto& [fork_id, method_oid] : method_oids) {
    if (heap_method_oids.contains(method_oid)) continue;
    bool is_nonstandard = false;
    CO_RETURN_IF_ERROR(co_await scan_fork(
        fork_id, [&](Page& page) { is_nonstandard |= postgres::has_data_between_bounds(page); }));
    if (is_nonstandard) co_return fork_id;
  }
  co_return std::nullopt;
}

}  // namespace pagestore::compute
