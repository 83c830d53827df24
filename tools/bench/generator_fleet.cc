#include "tools/bench/generator_fleet.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace pagestore::bench {

Result<std::unique_ptr<GeneratorFleet>> GeneratorFleet::start(
    const Workload& workload, const std::vector<DatabaseSpec>& databases) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error("mmap of the shared counters");
  std::unique_ptr<GeneratorFleet> fleet(new GeneratorFleet(new (memory) SharedState()));
  while (fleet->process_ids_.size() < workload.generator_count) {
    RETURN_IF_ERROR(fleet->fork_generator(workload, databases));
  }
  return fleet;
}

Status GeneratorFleet::fork_generator(const Workload& workload,
                                      const std::vector<DatabaseSpec>& databases) {
  ASSIGN_OR_RETURN(auto sockets, Socket::create_unix_pair());
  sockets_.push_back(std::move(sockets.first));
  const pid_t process_id = fork();
  if (process_id < 0) return make_system_error("fork of a generator");
  if (process_id > 0) {
    process_ids_.push_back(process_id);
    return {};
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "generator");
  std::signal(SIGINT, SIG_IGN);  // The coordinator handles Ctrl-C.
  std::signal(SIGTERM, SIG_DFL);
  sockets_.clear();
  const Status status =
      run_generator(workload, databases, process_ids_.size(), *shared_state_, sockets.second);
  if (!status) (void)sockets.second.send_message(PhaseReply{status.error()});
  _exit(status ? 0 : 1);
}

GeneratorFleet::~GeneratorFleet() {
  for (const pid_t process_id : process_ids_) kill(process_id, SIGKILL);
  for (const pid_t process_id : process_ids_) waitpid(process_id, nullptr, 0);
  munmap(shared_state_, sizeof(SharedState));
}

Result<Statistics> GeneratorFleet::collect_replies(const std::function<Status()>& on_poll) const {
  constexpr int kPollTimeoutMs = 50;
  std::vector<pollfd> polls;
  polls.reserve(sockets_.size());
  for (const Socket& socket : sockets_) polls.push_back({socket.get_descriptor(), POLLIN});
  Statistics total;
  for (size_t remaining_count = polls.size(); remaining_count > 0;) {
    RETURN_IF_ERROR(on_poll());
    if (poll(polls.data(), polls.size(), kPollTimeoutMs) <= 0) continue;
    for (size_t index = 0; index < polls.size(); ++index) {
      if (polls[index].revents == 0) continue;
      const Result<PhaseReply> reply = sockets_[index].receive_message<PhaseReply>();
      if (!reply) {
        return make_error(ErrorCode::kUnavailable, "generator process {} has ended: {}",
                          process_ids_[index], reply.error().message);
      }
      if (reply->error) return Failure(*reply->error);
      total.add_statistics(reply->statistics);
      polls[index].fd = -1;
      --remaining_count;
    }
  }
  return total;
}

}  // namespace pagestore::bench
