#pragma once

#include <deque>
#include <optional>

#include "simulation/network_fabric.h"

namespace pagestore {

// One end of a simulated connection. It outlives the user's handle while events refer to it.
class SimulatedSocket final : public Connection,
                              public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(NetworkFabric& fabric, std::string host, EventQueue& events)
      : fabric_(fabric), host_(std::move(host)), events_(&events) {}

  // Returns a reference whose last copy closes the socket.
  [[nodiscard]] std::shared_ptr<Connection> create_handle();
  // Establishes the connection between this socket and peer.
  void attach_peer(const std::shared_ptr<SimulatedSocket>& peer);
  // Drops the handlers. Those of the next start run on events.
  void move_to(EventQueue& events);

  void start(Handlers handlers) override;
  void send(Frame frame) override;
  void flush() override;
  [[nodiscard]] size_t get_queued_bytes() const override { return queued_bytes_; }
  void set_reading_paused(bool is_paused) override;
  void close() override;

  // Discards undelivered frames, and calls on_close after delay.
  void fail_after(Duration delay, std::string reason);
  // Fails both ends.
  void reset();
  // Closes the socket without writing its queued frames or calling a handler.
  void abort(bool notifies_peer);

  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] EventQueue& get_events() const { return *events_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct Packet {
    TimePoint arrival_time;
    std::optional<Frame> frame;  // Absent marks the end of the stream.
  };

  void schedule_flush();
  // Returns true if a fault has consumed the batch.
  bool inject_send_fault(SimulatedSocket& peer);
  // Returns false if the frame has been corrupted and the parser has not accepted it.
  bool corrupt_frame(Frame& frame);
  void receive_packet(Duration latency, std::optional<Frame> frame);
  void schedule_delivery(Duration delay);
  void deliver_packet();
  void report_closure(const std::string& reason);
  void report_failure_after(Duration delay, std::string reason);

  NetworkFabric& fabric_;
  std::string host_;
  std::string peer_host_;
  EventQueue* events_;
  std::weak_ptr<SimulatedSocket> peer_;
  std::shared_ptr<Handlers> handlers_;
  std::deque<Frame> queued_frames_;
  size_t queued_bytes_ = 0;
  std::deque<Packet> incoming_packets_;
  size_t incoming_bytes_ = 0;
  size_t delivered_bytes_ = 0;  // Since the last poll.
  std::optional<std::string> failure_reason_;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_discarding_input_ = false;
  bool is_reading_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_undrained_frames_ = false;
};

}  // namespace pagestore
