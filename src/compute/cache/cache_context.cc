#include "compute/cache/cache_context.h"

namespace pagestore::compute {
namespace {

Task<Result<Buffer>> restore_residual(Store& store, PageKey key, ResidualPtr residual) {
  if (residual->get_base_lsn() == Residual::kNoBase) co_return co_await residual->restore_page({});
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> pages,
                      co_await store.read_pages({key}, residual->get_base_lsn(), {}));
  co_return co_await residual->restore_page(pages.front());
}

}  // namespace

Task<Result<Buffer>> read_written_page(const CacheContext& context, PageKey key,
                                       PageSource source) {
  if (std::holds_alternative<ZeroPage>(source)) co_return get_zero_page();
  const auto* block = std::get_if<BlockPtr>(&source);
  Result<Buffer> page = co_await (
      block != nullptr ? BlockFile::read_block(*block)
                       : restore_residual(context.store, key, std::get<ResidualPtr>(source)));
  if (!page && !is_transient(page.error().code)) {
    context.on_loss({page.error().code, fmt::format("the written page key={} is unreadable: {}",
                                                    key, page.error().message)});
  }
  co_return page;
}

}  // namespace pagestore::compute
