#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres::index_redo {
namespace {

const char* find_reference_defect(BlockAction action, const BlockReference& block) {
  if (action == BlockAction::kNone) return "record type has no block reference with this ID";
  if (block.will_initialize) {
    if (action != BlockAction::kInitialize && action != BlockAction::kModifyOrInitialize) {
      return "block reference must not have WILL_INIT";
    }
    return block.image.is_applied ? "block reference has WILL_INIT and an applied image" : nullptr;
  }
  if (action == BlockAction::kInitialize) return "block reference lacks WILL_INIT";
  if (action == BlockAction::kRestore && !block.image.is_applied) {
    return "block reference lacks an applied image";
  }
  return nullptr;
}

}  // namespace

const char* RecordTable::find_record_defect(const WalRecord& record) const {
  const Entry& entry = get_entry(record.info);
  if (record.main_data.size() < entry.minimum_main_data_size) return "main data is too short";
  uint64_t missing_ids = entry.required_ids;
  for (const BlockReference& block : record.blocks) {
    const char* defect = find_reference_defect(get_rule(record.info, block.id).action, block);
    if (defect != nullptr) return defect;
    missing_ids &= ~(uint64_t{1} << block.id);
  }
  return missing_ids != 0 ? "a required block reference is missing" : nullptr;
}

void RecordTable::redo(const BlockChange& change, PageView& page) const {
  const ReferenceRule& rule = get_rule(change.info, change.block.id);
  if (const char* defect = find_reference_defect(rule.action, change.block)) {
    page.set_failure(defect);
  } else if (rule.redo != nullptr) {
    rule.redo(change, page);
    page.set_lsn(change.end_lsn);
  }
}

void RecordTable::redo_after_image(const BlockChange& change, PageView& page) const {
  if (get_rule(change.info, change.block.id).action == BlockAction::kModifyAfterImage) {
    redo(change, page);
  }
}

}  // namespace pagestore::postgres::index_redo
