// One sequence of version numbers covers the wire protocol and all stored formats.
#pragma once

#include <cstdint>

namespace pagestore {

// The newest version of any field in this source.
constexpr uint32_t kCurrentVersion = 9;
// The first version whose programs work together with those of the next. Frames that control a
// connection have it for good, and it is the active version of a cluster that has recorded none.
constexpr uint32_t kFirstRollingVersion = 7;
// The lowest version at which this source stores data. The first node that starts on the stopped
// cluster of an earlier release activates it.
constexpr uint32_t kMinActiveVersion = 8;

// Returns kCurrentVersion. It is not inline, so that tests/upgrade can link a program of the next
// version without compiling every file again.
[[nodiscard]] uint32_t get_program_version();

// Returns the version at which this process stores data: the program's until set_active_version.
// Both are thread-safe.
[[nodiscard]] uint32_t get_active_version();
void set_active_version(uint32_t version);

}  // namespace pagestore
