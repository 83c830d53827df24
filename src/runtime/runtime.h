#pragma once

#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/scheduler.h"

namespace pagestore {

// The whole outside world of one worker thread. Code that uses nothing else also runs, and
// reproducibly, in the simulator. Such code must not let the iteration order of a hash table or
// the value of a pointer influence its messages or writes.
class Runtime : public Scheduler {
 public:
  [[nodiscard]] virtual Network& get_network() = 0;
  [[nodiscard]] virtual Disk& get_disk() = 0;
};

}  // namespace pagestore
