// Derives a ResourceManager from a table that lists, for each record type, the meaning and the redo
// function of each block reference. Validation and redo thus share one description of the format.
#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres::index_redo {

// Changes one page, except for pd_lsn.
using RedoFunction = void (*)(const BlockChange& change, PageView& page);

enum class BlockAction : uint8_t {
  kNone,                // The record type has no reference with this ID.
  kLock,                // The page does not change.
  kRestore,             // The reference always has an applied image.
  kModify,              // Redo changes the previous page, unless there is an applied image.
  kModifyAfterImage,    // As kModify, but redo also runs on an applied image.
  kInitialize,          // Redo builds the page.
  kModifyOrInitialize,  // BlockReference::will_initialize selects the action.
};

enum class Presence : uint8_t {
  kRequired,
  kOptional,
  kRepeated,  // Optional, and the rule also covers every higher reference ID.
};

struct ReferenceRule {
  BlockAction action = BlockAction::kNone;
  RedoFunction redo = nullptr;
  Presence presence = Presence::kRequired;
};

struct RecordType {
  uint8_t info = 0;
  std::string_view name;
  size_t minimum_main_data_size = 0;
  std::array<ReferenceRule, 7> rules{};  // Indexed by reference ID.
};

// Every method implements the ResourceManager function of the same name.
class RecordTable {
 public:
  constexpr RecordTable(std::initializer_list<RecordType> types) {
    for (const RecordType& type : types) {
      Entry& entry = entries_[type.info >> 4];
      entry.name = type.name;
      entry.minimum_main_data_size = type.minimum_main_data_size;
      for (size_t id = 0; id < type.rules.size(); ++id) entry.add_rule(id, type.rules[id]);
    }
  }

  [[nodiscard]] std::string_view get_type_name(uint8_t info) const { return get_entry(info).name; }
  [[nodiscard]] const char* find_record_defect(const WalRecord& record) const;
  [[nodiscard]] ReferenceKind classify_reference(uint8_t info, const BlockReference& block) const {
    if (get_rule(info, block.id).action == BlockAction::kLock) return ReferenceKind::kUnchanged;
    return block.will_initialize ? ReferenceKind::kInitialized : ReferenceKind::kOrdinary;
  }
  void redo(const BlockChange& change, PageView& page) const;
  void redo_after_image(const BlockChange& change, PageView& page) const;

 private:
  struct Entry {
    std::string_view name;
    size_t minimum_main_data_size = 0;
    uint64_t required_ids = 0;  // One bit for each reference ID.
    // The last element stands for every ID that is out of range.
    std::array<ReferenceRule, kMaxBlockReferences + 1> rules{};

    constexpr void add_rule(size_t id, const ReferenceRule& rule) {
      if (rule.action == BlockAction::kNone) return;
      if (rule.presence == Presence::kRequired) required_ids |= uint64_t{1} << id;
      const size_t end_id = rule.presence == Presence::kRepeated ? kMaxBlockReferences : id + 1;
      for (; id < end_id; ++id) rules[id] = rule;
    }
  };

  [[nodiscard]] const Entry& get_entry(uint8_t info) const { return entries_[info >> 4]; }
  [[nodiscard]] const ReferenceRule& get_rule(uint8_t info, size_t id) const {
    return get_entry(info).rules[std::min(id, kMaxBlockReferences)];
  }

  std::array<Entry, 16> entries_{};
};

template <const RecordTable& kTable>
[[nodiscard]] constexpr ResourceManager make_resource_manager(std::string_view name) {
  return {
      .name = name,
      .get_type_name = [](uint8_t info) { return kTable.get_type_name(info); },
      .find_record_defect =
          [](const WalRecord& record) { return kTable.find_record_defect(record); },
      .classify_reference =
          [](uint8_t info, ByteSpan, const BlockReference& block) {
            return kTable.classify_reference(info, block);
          },
      .redo = [](const BlockChange& change, PageView& page) { kTable.redo(change, page); },
      .redo_after_image = [](const BlockChange& change,
                             PageView& page) { kTable.redo_after_image(change, page); },
  };
}

}  // namespace pagestore::postgres::index_redo
