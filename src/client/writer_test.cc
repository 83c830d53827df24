// Writers that share a slow connection to a scripted leader.
#include "client/writer.h"

#include <gtest/gtest.h>

#include <list>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr size_t kAppendBytes = 128 * kKiB;
constexpr size_t kBacklogAppendCount = 16 * kMiB / kAppendBytes;

class WriterTest : public testing::Test {
 protected:
  WriterTest() {
    simulator_.get_network().get_faults().host_bytes_per_second = 2e6;
    simulator_.get_network().get_faults().socket_buffer_bytes = 64 * kKiB;
    CHECK(leader_endpoint_->listen("leader:1"));
    leader_endpoint_->handle_request<CompressibleAppendRequest>(
        tasks_, [this](const CompressibleAppendRequest& request, const auto&) {
          const auto* frames = std::get_if<Buffer>(&request.entry);
          if (frames == nullptr) {
            return answer_append(std::get<AppendEntry>(request.entry).writer_epoch);
          }
          const auto entry = decode<AppendEntry>(decode_frames(*frames).value()).value();
          compressed_sequences_.push_back(entry.sequence);
          return answer_append(entry.writer_epoch);
        });
  }

  Task<Result<CompressibleAppendRequest::Response>> answer_append(uint64_t writer_epoch) {
    ++request_count_;
    if (writer_epoch == ignored_writer_epoch_) {
      ignored_writer_epoch_ = 0;
      co_await sleep_for(leader_node_.get_runtime(), 1h);
    }
    co_return CompressibleAppendRequest::Response{.prefers_compression = prefers_compression_};
  }

  Task<Result<DatabaseRoute>> fetch_route() { co_return routes_.get_route(); }

  // Writers get the epochs 1, 2 and so on. Returns the result of the last append.
  Future<Result<Lsn>> start_writer(size_t append_count) {
    Writer& writer = writers_.emplace_back(runtime_, *endpoint_, routes_, writers_.size() + 1,
                                           postgres::WalCursor{}, 30s);
    const WalChunk chunk{Lsn{}, Buffer::copy_from(encode(std::string(kAppendBytes - 16, 'x')))};
    for (size_t count = 1; count < append_count; ++count) std::ignore = writer.append(chunk);
    return writer.append(chunk);
  }

  static Task<Result<Lsn>> await_append(Future<Result<Lsn>> append) { co_return co_await append; }

  void expect_acknowledgement(Future<Result<Lsn>> append) {
    EXPECT_TRUE(simulator_.run_task(await_append(std::move(append))));
  }

  Simulator simulator_;
  SimulatedNode& leader_node_ = simulator_.add_node("leader");
  Runtime& runtime_ = simulator_.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> leader_endpoint_ = RpcEndpoint::create(leader_node_.get_runtime());
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  RouteCache routes_{
      runtime_,
      *endpoint_,
      {.database_id = DatabaseId{1},
       .revision = 1,
       .map = make_initial_map(1, 8).value(),
       .log = {.epoch = 1, .leader_name = "leader", .members = {{{"leader", 0, "leader:1"}}}}},
      [this](DatabaseRoute::Version) { return fetch_route(); }};
  std::list<Writer> writers_;
  size_t request_count_ = 0;
  bool prefers_compression_ = false;
  std::vector<uint64_t> compressed_sequences_;
  uint64_t ignored_writer_epoch_ = 0;  // The next request of this writer gets no answer.
  TaskGroup tasks_;
};

// Each backlog takes 8 s on the link, so the later writers wait longer than their attempt timeout.
TEST_F(WriterTest, AppendsThatAreQueuedBehindAnotherWriterAreSentOnce) {
  std::ignore = start_writer(kBacklogAppendCount);
  expect_acknowledgement(start_writer(kBacklogAppendCount));
  expect_acknowledgement(start_writer(1));
  EXPECT_EQ(request_count_, 2 * kBacklogAppendCount + 1);
}

TEST_F(WriterTest, DuplicatesAfterNewEpochCauseNoFurtherDuplicates) {
  Future<Result<Lsn>> last_append = start_writer(3 * kBacklogAppendCount);
  simulator_.run_for(100ms);
  DatabaseRoute route = routes_.get_route();
  ++route.revision;
  ++route.log.epoch;
  routes_.update_route(route);
  expect_acknowledgement(std::move(last_append));
  expect_acknowledgement(start_writer(1));
  EXPECT_LE(request_count_, 4 * kBacklogAppendCount + 2);
}

TEST_F(WriterTest, ConcurrentlyCompressedAppendsAreSentOnceAndInOrder) {
  prefers_compression_ = true;
  expect_acknowledgement(start_writer(1));
  const WalChunk chunk{Lsn{}, Buffer::copy_from(encode(std::string(kAppendBytes, 'x')))};
  for (int count = 0; count < 8; ++count) std::ignore = writers_.back().append(chunk);
  expect_acknowledgement(writers_.back().append(chunk));
  EXPECT_EQ(compressed_sequences_, (std::vector<uint64_t>{2, 3, 4, 5, 6, 7, 8, 9, 10}));
}

TEST_F(WriterTest, NewEpochDuringConcurrentCompressionsSkipsNoSequence) {
  prefers_compression_ = true;
  expect_acknowledgement(start_writer(1));
  const WalChunk chunk{Lsn{}, Buffer::copy_from(encode(std::string(kAppendBytes, 'x')))};
  for (int round = 0; round < 50; ++round) {
    for (int count = 0; count < 19; ++count) std::ignore = writers_.back().append(chunk);
    // The writer notices a new epoch within 10 ms, so appends continue for longer than that.
    DatabaseRoute route = routes_.get_route();
    ++route.revision;
    ++route.log.epoch;
    routes_.update_route(route);
    for (int count = 0; count < 60; ++count) {
      std::ignore = writers_.back().append(chunk);
      simulator_.run_for(200us);
    }
    expect_acknowledgement(writers_.back().append(chunk));
  }
  uint64_t last_sequence = 1;
  for (const uint64_t sequence : compressed_sequences_) {
    ASSERT_LE(sequence, last_sequence + 1);
    last_sequence = std::max(last_sequence, sequence);
  }
  EXPECT_EQ(last_sequence, 1 + 50 * 80);
  EXPECT_GT(compressed_sequences_.size(), 50 * 80);  // Some were sent again.
}

TEST_F(WriterTest, UnansweredAppendIsResentOnConnectionThatStaysCongested) {
  ignored_writer_epoch_ = 1;
  Future<Result<Lsn>> ignored_append = start_writer(1);
  const Future<Result<Lsn>> backlog_end = start_writer(4 * kBacklogAppendCount);
  expect_acknowledgement(std::move(ignored_append));
  EXPECT_FALSE(backlog_end.is_ready());
}

TEST_F(WriterTest, CongestedConnectionThatBecomesSilentIsClosed) {
  std::ignore = start_writer(kBacklogAppendCount);
  const RpcChannelPtr channel = endpoint_->get_channel("leader:1");
  simulator_.run_for(1s);
  leader_node_.pause();
  simulator_.run_for(7s);
  EXPECT_TRUE(channel->is_closed());
}

}  // namespace
}  // namespace pagestore
