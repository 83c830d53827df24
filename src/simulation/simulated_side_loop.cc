#include "simulation/simulated_side_loop.h"

#include "simulation/simulated_socket.h"

namespace pagestore {
namespace {

constexpr Duration kMaxTransferDuration = 50us;

class SimulatedSideLoop final : public SideLoop, private Scheduler {
 public:
  SimulatedSideLoop(Scheduler& owner, EventQueue& events)
      : SideLoop(owner), owner_scheduler_(owner), events_(events) {}
  ~SimulatedSideLoop() override { stop(); }

  Scheduler& get_side_scheduler() override { return *this; }

  void move_connection(std::shared_ptr<Connection> connection,
                       ConnectionHandler on_moved) override {
    dynamic_cast<SimulatedSocket&>(*connection).move_to(events_);
    post_to_side([connection = std::move(connection), on_moved = std::move(on_moved)]() mutable {
      on_moved(std::move(connection));
    });
  }

 private:
  using Inbox = std::shared_ptr<std::deque<Callback>>;

  // Whichever timer fires first takes the oldest callback.
  void send_callback(Scheduler& receiver, const Inbox& inbox, Callback callback) {
    inbox->push_back(std::move(callback));
    const Duration delay =
        events_.get_loop().get_random_source().draw_duration(0s, kMaxTransferDuration);
    receiver.start_timer(delay, [reference = std::weak_ptr(inbox)] {
      const Inbox callbacks = reference.lock();
      if (callbacks == nullptr) return;
      Callback oldest = std::move(callbacks->front());
      callbacks->pop_front();
      oldest();
    });
  }

  void send_to_side(Callback callback) override {
    send_callback(*this, side_inbox_, std::move(callback));
  }
  void send_to_owner(Callback callback) override {
    send_callback(owner_scheduler_, owner_inbox_, std::move(callback));
  }
  void stop_side() override { side_inbox_ = nullptr; }

  TimePoint get_time() override { return events_.get_time(); }
  uint64_t get_unix_time_ms() override { return owner_scheduler_.get_unix_time_ms(); }
  uint64_t get_random() override { return owner_scheduler_.get_random(); }
  Duration get_backlog_duration() override { return events_.get_backlog_duration(); }
  void post(Callback callback) override { events_.post(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    return events_.start_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId id) override { events_.cancel_timer(id); }
  void offload(Callback work, Callback completion) override {
    events_.offload(std::move(work), std::move(completion));
  }

  Scheduler& owner_scheduler_;
  EventQueue& events_;
  Inbox side_inbox_ = std::make_shared<std::deque<Callback>>();
  Inbox owner_inbox_ = std::make_shared<std::deque<Callback>>();
};

}  // namespace

std::unique_ptr<SideLoop> create_simulated_side_loop(Scheduler& owner, EventQueue& side_events) {
  return std::make_unique<SimulatedSideLoop>(owner, side_events);
}

}  // namespace pagestore
