#include "compute/startup/slot_files.h"

#include <gmock/gmock.h>

#include <map>

#include "compute/startup/slot_state.h"

namespace pagestore::compute {
namespace {

using testing::ElementsAre;

class SlotFilesTest : public testing::Test {
 protected:
  void set_slot(const std::string& name, uint64_t restart_lsn, uint64_t confirmed_lsn) {
    slots_[name] = {.restart_lsn = Lsn{restart_lsn}, .confirmed_lsn = Lsn{confirmed_lsn}};
  }
  void add_snapshot(uint64_t lsn, size_t size) { sizes_[get_snapshot_path(Lsn{lsn})] = size; }

  // Returns the saved restart_lsn of each slot.
  std::vector<uint64_t> save_slots(SlotSizeLimits limits = {10'000, 20'000}) {
    FileList states;
    for (const auto& [name, state] : slots_) {
      Bytes content;
      append_fixed(content, state);
      states.push_back({"pg_replslot/" + name + "/state", std::string(to_text(content))});
    }
    const auto find_size = [this](const std::string& path) {
      return sizes_.contains(path) ? std::optional(sizes_.at(path)) : std::nullopt;
    };
    saved_files_ = select_slot_files(states, saved_files_, find_size, limits);
    std::vector<uint64_t> lsns;
    for (auto& [path, content] : saved_files_) {
      if (const auto state = SlotState::parse_file(to_bytes(content))) {
        lsns.push_back(state->restart_lsn.value);
        EXPECT_EQ(state->invalidation_cause != 0, state->restart_lsn == Lsn{});
      } else {
        content.resize(sizes_.contains(path) ? sizes_.at(path) : 1);
      }
    }
    EXPECT_LE(encode_tagged(ComputeFiles{.files = saved_files_}).size(), limits.max_bytes);
    return lsns;
  }

  std::map<std::string, SlotState> slots_;
  std::map<std::string, size_t> sizes_;
  FileList saved_files_;
};

TEST_F(SlotFilesTest, SharedSnapshotIsSavedOnce) {
  add_snapshot(10, 9000);
  for (const char* name : {"a", "b", "c"}) set_slot(name, 10, 20);
  EXPECT_THAT(save_slots(), ElementsAre(10, 10, 10));
  EXPECT_EQ(saved_files_.size(), 4);
}

TEST_F(SlotFilesTest, SlotKeepsItsEarlierPointUntilASnapshotFits) {
  add_snapshot(10, 100);
  set_slot("a", 10, 20);
  EXPECT_THAT(save_slots(), ElementsAre(10));
  add_snapshot(30, 11'000);
  set_slot("a", 30, 40);
  EXPECT_THAT(save_slots(), ElementsAre(10));
  EXPECT_EQ(saved_files_.back().path, get_snapshot_path(Lsn{10}));
  sizes_.erase(get_snapshot_path(Lsn{30}));
  EXPECT_THAT(save_slots(), ElementsAre(10));
  add_snapshot(50, 100);
  set_slot("a", 50, 60);
  EXPECT_THAT(save_slots(), ElementsAre(50));
}

TEST_F(SlotFilesTest, NewSlotTakesOnlyThePointOfASlotThatHasConfirmedNoMore) {
  set_slot("a", 10, 40);
  EXPECT_THAT(save_slots(), ElementsAre(10));
  add_snapshot(30, 30'000);
  set_slot("b", 30, 40);
  set_slot("c", 30, 39);
  EXPECT_THAT(save_slots(), ElementsAre(10, 10, 0));
  add_snapshot(50, 100);
  set_slot("c", 50, 60);
  EXPECT_THAT(save_slots(), ElementsAre(10, 10, 50));
}

TEST_F(SlotFilesTest, SlotIsInvalidatedOnlyBeyondTheMaximum) {
  add_snapshot(10, 15'000);
  set_slot("a", 10, 20);
  EXPECT_THAT(save_slots(), ElementsAre(10));
  EXPECT_THAT(save_slots({10'000, 12'000}), ElementsAre(0));
}

}  // namespace
}  // namespace pagestore::compute
