#include "net/system_runtime.h"

#include <gmock/gmock.h>

#include <map>
#include <thread>

#include "net/temporary_directory.h"
#include "net/timer_queue.h"
#include "simulation/random_source.h"

namespace pagestore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Buffer make_content(size_t byte_count) {
  Bytes bytes(byte_count);
  for (size_t index = 0; index < byte_count; ++index) bytes[index] = index * 7 + index / 251;
  return bytes;
}

TEST(TimerQueueTest, MatchesAnOrderedMap) {
  RandomSource random(1);
  TimerQueue queue;
  std::map<std::pair<TimePoint, size_t>, TimerId> expected;
  std::vector<std::pair<std::pair<TimePoint, size_t>, TimerId>> history;
  size_t fired_index = 0;
  for (size_t index = 0; index < 20000; ++index) {
    const TimePoint deadline(Duration(random.draw_below(100)));
    const TimerId id = queue.add(deadline, [&fired_index, index] { fired_index = index; });
    expected.insert(history.emplace_back(std::pair(deadline, index), id));
    const auto& [removed_key, removed_id] = random.draw_element(history);
    queue.remove(removed_id);
    expected.erase(removed_key);
    if (expected.empty() || random.draw_boolean(0.6)) continue;
    queue.take_first()();
    ASSERT_EQ(fired_index, expected.extract(expected.begin()).key().second);
  }
}

class SystemRuntimeTest : public testing::Test {
 protected:
  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }
  template <typename T>
  T wait_for(Future<T> future) {
    return runtime_->run_task(await_future(std::move(future)));
  }
  std::string get_path(const std::string& name) { return directory_.get_path() + "/" + name; }
  std::shared_ptr<File> create_file(const std::string& name, bool is_direct = false) {
    return wait_for(disk_.open(get_path(name), {true, is_direct})).value();
  }
  Error wait_for_closure(const Address& address) {
    const Promise<Error> promise(*runtime_);
    const auto connection = runtime_->get_network().connect(address);
    connection->start({.on_close = [&](Error error) { promise.set_value(std::move(error)); }});
    return wait_for(promise.get_future());
  }

  TemporaryDirectory directory_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::create().value();
  Disk& disk_ = runtime_->get_disk();
};

TEST_F(SystemRuntimeTest, PostsPrecedeTimersAndTimersAreNeverEarly) {
  std::vector<int> order;
  const TimePoint start_time = runtime_->get_time();
  runtime_->start_timer(0s, [&] { order.push_back(2); });
  runtime_->cancel_timer(runtime_->start_timer(1ms, [&] { order.push_back(0); }));
  runtime_->start_timer(5ms, [&] { runtime_->stop(); });
  runtime_->post([&] { order.push_back(1); });
  runtime_->run();
  EXPECT_THAT(order, ElementsAre(1, 2));
  EXPECT_GE(runtime_->get_time() - start_time, 5ms);
}

TEST_F(SystemRuntimeTest, OtherThreadsCanPostAndStop) {
  std::thread loop_thread([this] { runtime_->run(); });
  std::thread::id callback_thread_id;
  const std::thread::id loop_thread_id = loop_thread.get_id();
  runtime_->post_from_any_thread([&] {
    callback_thread_id = std::this_thread::get_id();
    runtime_->stop();
  });
  loop_thread.join();
  EXPECT_EQ(callback_thread_id, loop_thread_id);
  EXPECT_NE(wait_for(run_offloaded(*runtime_, [] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST_F(SystemRuntimeTest, WritesOfEverySizeReadBackInBothModes) {
  for (const bool is_direct : {false, true}) {
    for (const size_t byte_count : {4 * kKiB, 256 * kKiB, 3 * kMiB}) {
      const auto file = create_file(fmt::format("{}-{}", is_direct, byte_count), is_direct);
      const Buffer content = make_content(byte_count);
      std::vector<Buffer> slices;
      for (size_t offset = 0; offset < byte_count; offset += 1001) {
        slices.push_back(content.get_slice(offset, std::min<size_t>(1001, byte_count - offset)));
      }
      ASSERT_TRUE(wait_for(file->write_durably(4 * kKiB, slices)));
      ASSERT_TRUE(wait_for(file->write(4 * kKiB + byte_count, {content})));
      ASSERT_TRUE(wait_for(file->sync()));
      EXPECT_TRUE(wait_for(file->read(4 * kKiB, byte_count)).value() == content);
      EXPECT_TRUE(wait_for(file->read(4 * kKiB + byte_count, 2 * byte_count)).value() == content);
      EXPECT_EQ(to_text(wait_for(file->read(0, 4 * kKiB)).value()), std::string(4 * kKiB, 0));
      ASSERT_TRUE(wait_for(file->resize(8 * kKiB)));
      EXPECT_EQ(wait_for(file->get_size()).value(), 8 * kKiB);
      EXPECT_TRUE(wait_for(file->read(8 * kKiB, 4 * kKiB)).value().empty());
    }
  }
}

TEST_F(SystemRuntimeTest, OperationsBeyondRingCapacityCompleteAfterFileIsReleased) {
  const Buffer content = make_content(4 * kMiB);
  auto file = create_file("file", true);
  ASSERT_TRUE(wait_for(file->write(0, {content})));
  std::vector<Future<Result<Buffer>>> reads;
  for (size_t offset = 0; offset < content.size(); offset += 4 * kKiB) {
    reads.push_back(file->read(offset, 4 * kKiB));
  }
  file.reset();
  for (size_t index = 0; index < reads.size(); ++index) {
    ASSERT_TRUE(wait_for(std::move(reads[index])).value() ==
                content.get_slice(index * 4 * kKiB, 4 * kKiB));
  }
}

TEST_F(SystemRuntimeTest, DestructionWaitsForRunningOperations) {
  {
    const auto file = create_file("file");
    std::ignore = file->write_durably(0, {make_content(kMiB)});
    std::ignore = file->write_durably(kMiB, {make_content(kKiB)});
    runtime_->post([this] { runtime_->stop(); });
    runtime_->run();
  }
  runtime_.reset();
  EXPECT_EQ(std::filesystem::file_size(get_path("file")), kMiB + kKiB);
}

TEST_F(SystemRuntimeTest, DirectFileReadsAnyRange) {
  Bytes content(2 * kDirectIoAlignment);
  for (size_t index = 0; index < content.size(); ++index) content.data()[index] = index % 251;
  const Buffer expected = Buffer::copy_from(content);
  const auto file =
      wait_for(disk_.open(get_path("direct"), {.creates_file = true, .is_direct = true})).value();
  ASSERT_TRUE(wait_for(file->write(0, {expected})));
  for (const auto [offset, byte_count] :
       {FileRange{0, 1}, {511, 2}, {700, 5000}, {8000, 192}, {8000, 1000}, {100, kMiB}}) {
    EXPECT_EQ(to_text(wait_for(file->read(offset, byte_count)).value()),
              to_text(expected).substr(offset, byte_count))
        << "offset=" << offset;
  }
  EXPECT_TRUE(wait_for(file->read(content.size() + 1, 10)).value().empty());
}

TEST_F(SystemRuntimeTest, DirectoryOperationsFollowTheContract) {
  ASSERT_TRUE(wait_for(disk_.create_directories(get_path("a/b"))));
  create_file("a/z");
  create_file("a/y");
  ASSERT_TRUE(wait_for(disk_.rename(get_path("a/z"), get_path("a/c"))));
  ASSERT_TRUE(wait_for(disk_.remove(get_path("a/y"))));
  ASSERT_TRUE(wait_for(disk_.remove(get_path("a/y"))));
  ASSERT_TRUE(wait_for(disk_.sync_directory(get_path("a"))));
  EXPECT_THAT(wait_for(disk_.list_directory(get_path("a"))).value(), ElementsAre("b", "c"));
  const Error error = wait_for(disk_.open(get_path("missing"), {})).error();
  EXPECT_EQ(error.code, ErrorCode::kNotFound);
  EXPECT_THAT(error.message, HasSubstr(get_path("missing")));
}

TEST_F(SystemRuntimeTest, MalformedAddressesAreNamed) {
  for (const char* address : {"", "127.0.0.1", ":1", "127.0.0.1:65536", "127.0.0.1:1x"}) {
    EXPECT_THAT(runtime_->get_network().listen(address, {}).error().message,
                HasSubstr("HOST:PORT"));
    EXPECT_THAT(wait_for_closure(address).message, HasSubstr("HOST:PORT"));
  }
}

TEST_F(SystemRuntimeTest, HostNameIsResolved) {
  const auto listener = runtime_->get_network().listen("localhost:0", [](auto) {}).value();
  EXPECT_THAT(wait_for_closure(listener->get_address()).message, HasSubstr("closed by the peer"));
}

}  // namespace
}  // namespace pagestore
