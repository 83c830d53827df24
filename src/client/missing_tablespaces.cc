#include "client/missing_tablespaces.h"

namespace pagestore {

using postgres::DeferredTablespaceCheck;

Task<Result<Buffer>> read_state_file(StatePageReader read_page, RelationId relation) {
  Bytes pages;
  for (PageKey key{relation};
       pages.empty() || load<uint64_t>(pages.data()) > pages.size() - sizeof(uint64_t);
       ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_page(key));
    if (!page.is_present && !pages.empty()) break;
    pages.append(page.bytes);
  }
  co_return postgres::decode_state_file(std::move(pages));
}

Task<Result<std::optional<DeferredTablespaceCheck>>> read_tablespace_check(
    StatePageReader read_page) {
  CO_ASSIGN_OR_RETURN(const Buffer content,
                      co_await read_state_file(read_page, postgres::kTablespaceCheckKey.relation));
  if (content.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(auto check, decode_versioned<DeferredTablespaceCheck>(
                                      postgres::kTablespaceCheckFormat, content));
  co_return check;
}

Task<Result<DeferredTablespaceCheck>> select_missing_tablespaces(StatePageReader read_page,
                                                                 DeferredTablespaceCheck check) {
  for (const auto& tablespace : std::exchange(check.missing_tablespaces, {})) {
    const auto relation = make_state_relation(postgres::StateKind::kTablespace, tablespace.oid);
    CO_ASSIGN_OR_RETURN(const Buffer marker, co_await read_state_file(read_page, relation));
    if (!marker.empty()) check.missing_tablespaces.push_back(tablespace);
  }
  co_return check;
}

Status check_none_is_missing(const DeferredTablespaceCheck& check) {
  if (check.missing_tablespaces.empty()) return {};
  const auto& [oid, name] = check.missing_tablespaces.front();
  return postgres::make_missing_tablespace_error(oid, name);
}

}  // namespace pagestore
