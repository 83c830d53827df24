// The part of redo that all resource managers share.
#include "postgres/block_change.h"
#include "postgres/block_image.h"
#include "postgres/state/state_redo.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {
namespace {

[[gnu::cold]] Failure make_redo_error(ErrorCode code, const BlockChange& change,
                                      std::string_view cause) {
  return make_error(
      code, "redo failed: {}: record_type={} end_lsn={} key={} block_id={}", cause,
      get_record_type_name(change.major_version, change.resource_manager, change.info),
      change.end_lsn, change.block.key, change.block.id);
}

void apply_image(const ResourceManager& manager, const BlockChange& change, PageView& view) {
  if (!view.require(restore_image(change.block.image, view.get_page()), "malformed image")) return;
  if (!is_page_new(view.get_page())) view.set_lsn(change.end_lsn);
  if (manager.redo_after_image != nullptr) manager.redo_after_image(change, view);
}

}  // namespace

Result<RedoResult> redo_block(const BlockChange& change, Page& page) {
  if (change.resource_manager == kStateManagerId) {
    if (change.block.image.is_applied || !change.block.image.bytes.empty()) [[unlikely]] {
      return make_redo_error(ErrorCode::kCorruption, change, "a state change has a page image");
    }
    if (redo_state_change(change, page)) return RedoResult{};
    return make_redo_error(ErrorCode::kCorruption, change, "malformed operands");
  }
  const WalVersion* version = find_wal_version(change.major_version);
  const ResourceManager* manager =
      version == nullptr ? nullptr : version->find_manager(change.resource_manager);
  if (manager == nullptr || manager->redo == nullptr) [[unlikely]] {
    return make_redo_error(ErrorCode::kCorruption, change, "record type changes no page");
  }
  PageView view(page);
  bool runs_redo = false;
  if (change.block.image.is_applied) {
    apply_image(*manager, change, view);
  } else {
    const ReferenceKind kind =
        classify_reference(*manager, change.info, change.main_data, change.block);
    if (kind == ReferenceKind::kUnchanged) return RedoResult{};
    if (kind == ReferenceKind::kOrdinary && is_page_new(page)) [[unlikely]] {
      return make_redo_error(ErrorCode::kNotFound, change, "previous page is missing");
    }
    if (kind == ReferenceKind::kInitialized) page.fill(0);
    runs_redo = view.get_lsn() < change.end_lsn;
    if (runs_redo) manager->redo(change, view);
  }
  RedoResult result;
  if (manager->can_update_fsm != nullptr && manager->can_update_fsm(change.info, change.block.id)) {
    result.fsm_value = manager->find_fsm_value(change, view, runs_redo);
  }
  if (view.has_failed()) [[unlikely]] {
    return make_redo_error(ErrorCode::kCorruption, change, view.get_failure());
  }
  return result;
}

}  // namespace pagestore::postgres
