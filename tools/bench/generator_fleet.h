#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "tools/bench/generator_process.h"

namespace pagestore::bench {

// The generator processes of a run. They end with this object, and with this process.
class GeneratorFleet {
 public:
  // Forks without exec, so the caller must not have started a thread yet.
  static Result<std::unique_ptr<GeneratorFleet>> start(const Workload& workload,
                                                       const std::vector<DatabaseSpec>& databases);
  ~GeneratorFleet();

  template <typename Command>
  Status broadcast_command(const Command& command) const {
    for (const Socket& socket : sockets_) RETURN_IF_ERROR(socket.send_message(command));
    return {};
  }
  // Returns the sum of every generator's next reply. Calls on_poll about every 50 ms meanwhile,
  // and returns its first failure or that of a generator.
  Result<Statistics> collect_replies(const std::function<Status()>& on_poll) const;

  [[nodiscard]] SharedState& get_shared_state() const { return *shared_state_; }
  [[nodiscard]] const std::vector<pid_t>& get_process_ids() const { return process_ids_; }

 private:
  explicit GeneratorFleet(SharedState* shared_state) : shared_state_(shared_state) {}
  Status fork_generator(const Workload& workload, const std::vector<DatabaseSpec>& databases);

  SharedState* shared_state_;
  std::vector<pid_t> process_ids_;
  std::vector<Socket> sockets_;
};

}  // namespace pagestore::bench
