// One conformance suite for the directory store, the S3 store on MinIO, and the simulated store.
#include "object_store/object_store.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <mutex>
#include <set>

#include "base/metrics.h"
#include "http/http_server.h"
#include "net/device_budget.h"
#include "net/system_runtime.h"
#include "net/temporary_directory.h"
#include "object_store/s3_store.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::HasSubstr;

const AwsSigning kSigning{"test-key", "test-secret", "us-east-1", "s3"};
const S3Credentials kCredentials{kSigning.access_key_id, kSigning.secret_access_key};

// A MinIO process on a loopback port, with the bucket "pages".
class MinioServer {
 public:
  explicit MinioServer(SystemRuntime& runtime)
      : address_(runtime.get_network().listen("127.0.0.1:0", [](auto) {}).value()->get_address()) {
    start();
    CHECK(runtime.run_task(create_bucket(runtime)), "{} did not start", MINIO_PATH);
  }
  ~MinioServer() { kill(); }

  [[nodiscard]] std::string get_bucket_url() const { return "http://" + address_ + "/pages"; }

  void start() {
    const std::string certificate_directory = directory_.get_path() + "/certificates";
    const std::string data_directory = directory_.get_path() + "/data";
    const std::string home = "HOME=" + directory_.get_path();
    const std::array<const char*, 7> environment{"MINIO_ROOT_USER=test-key",
                                                 "MINIO_ROOT_PASSWORD=test-secret",
                                                 "MINIO_UPDATE=off",
                                                 "MINIO_BROWSER=off",
                                                 "MINIO_CALLHOME_ENABLE=off",
                                                 home.c_str(),
                                                 nullptr};
    process_id_ = ::fork();
    CHECK(process_id_ >= 0);
    if (process_id_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execle(MINIO_PATH, "minio", "server", "--quiet", "--address", address_.c_str(), "--certs-dir",
             certificate_directory.c_str(), data_directory.c_str(), nullptr, environment.data());
    ::_exit(1);
  }

  void kill() {
    if (process_id_ == 0) return;
    ::kill(process_id_, SIGKILL);
    ::waitpid(std::exchange(process_id_, 0), nullptr, 0);
  }

 private:
  Task<bool> create_bucket(SystemRuntime& runtime) const {
    const auto client = HttpClient::create(runtime).value();
    const HttpRequest request{.method = "PUT",
                              .url = get_bucket_url(),
                              .headers = {"x-amz-content-sha256: UNSIGNED-PAYLOAD"},
                              .timeout = 60s,
                              .signing = kSigning};
    for (int attempt = 0; attempt < 1200; ++attempt) {
      const Result<HttpResponse> response = co_await client->send(request);
      if (response && response->status_code == 200) co_return true;
      co_await sleep_for(runtime, 50ms);
    }
    co_return false;
  }

  TemporaryDirectory directory_;
  Address address_;
  pid_t process_id_ = 0;
};

Buffer make_content(size_t byte_count) {
  Bytes bytes(byte_count);
  for (size_t index = 0; index < byte_count; ++index) bytes[index] = index * 7 + index / 251;
  return bytes;
}

class ObjectStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Directory") {
      owned_store_ = open_object_store(*system_, directory_.get_path() + "/objects").value();
    } else if (GetParam() == "S3") {
      if (::access(MINIO_PATH, X_OK) != 0) GTEST_SKIP() << MINIO_PATH " is not installed";
      minio_.emplace(*system_);
      owned_store_ = open_s3(minio_->get_bucket_url() + "/a prefix+&%", 60s);
    }
    store_ = owned_store_ != nullptr ? owned_store_.get() : &node_.get_object_store();
  }

  std::unique_ptr<ObjectStore> open_s3(const std::string& url, Duration retry_duration,
                                       const S3Credentials& credentials = kCredentials) {
    return open_s3_store(*system_, {url, {credentials}, retry_duration}).value();
  }

  template <typename T>
  T run(Task<T> task) {
    return owned_store_ != nullptr ? system_->run_task(std::move(task))
                                   : simulator_.run_task(std::move(task));
  }

  Scheduler& get_scheduler() { return owned_store_ != nullptr ? *system_ : node_.get_runtime(); }

  std::string write_local_file(const Buffer& content) {
    std::string path = directory_.get_path() + "/local";
    std::ofstream(path, std::ios::binary) << to_text(content);
    node_.get_disk().write_file(path, content);
    return path;
  }

  std::vector<std::string> list_names(const std::string& prefix) {
    std::vector<std::string> names;
    const std::vector<ObjectInfo> objects = run(store_->list(prefix)).value();
    names.reserve(objects.size());
    for (const ObjectInfo& object : objects) names.push_back(object.name);
    return names;
  }

  TemporaryDirectory directory_;
  Simulator simulator_;
  SimulatedNode& node_ = simulator_.add_node("node");
  std::unique_ptr<SystemRuntime> system_ = SystemRuntime::create().value();
  std::optional<MinioServer> minio_;
  std::unique_ptr<ObjectStore> owned_store_;
  ObjectStore* store_ = nullptr;
};

TEST_P(ObjectStoreTest, GetReturnsWhatPutAndPutFileStored) {
  for (const size_t byte_count : {size_t{0}, size_t{1}, 2 * kMiB, 5 * kMiB + 3}) {
    const Buffer content = make_content(byte_count);
    const std::string name = fmt::format("a/b/{}.layer", byte_count);
    ASSERT_TRUE(run(store_->put(name, content)));
    ASSERT_TRUE(run(store_->put_file(name + "-file", write_local_file(content))));
    write_local_file(make_content(9));  // The object is a copy.
    EXPECT_TRUE(run(store_->get(name)).value() == content);
    EXPECT_TRUE(run(store_->get(name + "-file")).value() == content);
  }
  EXPECT_EQ(run(store_->put_file("x", directory_.get_path() + "/missing")).error().code,
            ErrorCode::kNotFound);
}

TEST_P(ObjectStoreTest, UploadChecksTheCrcOfItsFile) {
  // S3 takes the second in parts.
  for (const size_t byte_count : {2 * kMiB + 1, 64 * kMiB + 3}) {
    const Buffer content = make_content(byte_count);
    const std::string name = fmt::format("a/{}.layer", byte_count);
    const uint32_t crc = compute_crc32c(content);
    UploadSource source{.path = write_local_file(content), .file_crc = crc ^ 1};
    EXPECT_EQ(run(store_->put_unconfirmed(name, source)).error().code, ErrorCode::kCorruption);
    EXPECT_EQ(run(store_->get(name)).error().code, ErrorCode::kNotFound);
    source.file_crc = crc;
    ASSERT_TRUE(run(store_->put_unconfirmed(name, source)));
    EXPECT_TRUE(run(store_->get(name)).value() == content);
  }
}

TEST_P(ObjectStoreTest, RangeIsCutShortAtTheEnd) {
  const Buffer content = make_content(1000);
  ASSERT_TRUE(run(store_->put("object", content)));
  EXPECT_TRUE(run(store_->get_range("object", 10, 20)).value() == content.get_slice(10, 20));
  EXPECT_TRUE(run(store_->get_range("object", 990, 20)).value() == content.get_slice(990, 10));
  EXPECT_TRUE(run(store_->get_range("object", 1, SIZE_MAX)).value() == content.get_slice(1, 999));
  EXPECT_TRUE(run(store_->get_range("object", 1000, 20)).value().empty());
  EXPECT_TRUE(run(store_->get_range("object", 5, 0)).value().empty());
}

TEST_P(ObjectStoreTest, RemovedObjectIsNotFoundAndRemovalIsIdempotent) {
  ASSERT_TRUE(run(store_->put("a/object", make_content(10))));
  ASSERT_TRUE(run(store_->get_range("a/object", 0, 1)));
  EXPECT_TRUE(run(store_->remove("a/object")));
  EXPECT_TRUE(run(store_->remove("a/object")));
  EXPECT_EQ(run(store_->get("a/object")).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(run(store_->get_range("a/object", 0, 1)).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(list_names("a/"), testing::IsEmpty());
}

TEST_P(ObjectStoreTest, UploadsAreConfirmedAndRemovedTogether) {
  ASSERT_TRUE(run(store_->put("identity", {})));
  store_->require_identity("identity");
  const std::vector<std::string> names{"a/1", "a/10", "a/missing", "a/2", "b/1"};
  for (const std::string& name : names) {
    if (name != "a/missing") ASSERT_TRUE(run(store_->put_unconfirmed(name, {make_content(10)})));
  }
  const std::vector<Status> statuses = run(store_->confirm_uploads(names));
  for (size_t index = 0; index < names.size(); ++index) {
    EXPECT_EQ(statuses.at(index).has_value(), names[index] != "a/missing") << names[index];
  }
  ASSERT_TRUE(run(store_->remove_objects({names.begin() + 1, names.end()})));
  EXPECT_THAT(list_names(""), testing::ElementsAre("a/1", "identity"));
}

TEST_P(ObjectStoreTest, ListReturnsMoreThanOnePageSortedWithSizes) {
  std::vector<std::string> expected_names;
  std::vector<Task<Status>> uploads;
  for (size_t index = 0; index < 1100; ++index) {
    expected_names.push_back(fmt::format("d/1/{}{}{}", index % 3, "/-."[index % 3], index));
    uploads.push_back(store_->put(expected_names.back(), make_content(index)));
  }
  uploads.push_back(store_->put("d/10/other", {}));
  for (const Status& status : run(wait_for_all(get_scheduler(), std::move(uploads)))) {
    ASSERT_TRUE(status) << status.error().message;
  }
  std::ranges::sort(expected_names);
  EXPECT_EQ(list_names("d/1/"), expected_names);
  EXPECT_EQ(list_names("").size(), 1101);
  EXPECT_EQ(run(store_->list("d/1/0/")).value().back().byte_count, 999);
  EXPECT_THAT(list_names("missing/"), testing::IsEmpty());

  // Concurrent listings that confirm each page must not remove each other's receipts.
  store_->require_identity("d/10/other");
  EXPECT_EQ(list_names("d/1/"), expected_names);
  std::vector<Task<Result<std::vector<ObjectInfo>>>> listings;
  while (listings.size() < 8) listings.push_back(store_->list("d/1/"));
  for (const auto& objects : run(wait_for_all(get_scheduler(), std::move(listings)))) {
    ASSERT_TRUE(objects) << objects.error().message;
    EXPECT_EQ(objects->size(), expected_names.size());
  }
}

TEST_P(ObjectStoreTest, InvalidNamesAreRefused) {
  for (const char* name : {"", "/a", "a/", "a//b", "../a", "a/../b", "A", "a b", "a?b"}) {
    EXPECT_EQ(run(store_->put(name, {})).error().code, ErrorCode::kInvalidArgument) << name;
    EXPECT_EQ(run(store_->get(name)).error().code, ErrorCode::kInvalidArgument) << name;
    EXPECT_EQ(run(store_->remove(name)).error().code, ErrorCode::kInvalidArgument) << name;
  }
  EXPECT_EQ(run(store_->list("a")).error().code, ErrorCode::kInvalidArgument);
}

const auto kGetParameter = [](const auto& info) { return info.param; };
INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreTest, testing::Values("Directory", "S3", "Simulated"),
                         kGetParameter);

using DirectoryStoreTest = ObjectStoreTest;

TEST_P(DirectoryStoreTest, MissingRootIsAnOutage) {
  std::filesystem::remove(directory_.get_path() + "/objects");
  EXPECT_EQ(run(store_->get("a/b")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(run(store_->list("a/")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(run(store_->put("a/b", {})).error().code, ErrorCode::kUnavailable);
}

TEST_P(DirectoryStoreTest, GetBesideAJournalReturnsTheWholeObject) {
  struct stat attributes{};
  ASSERT_EQ(::stat(directory_.get_path().c_str(), &attributes), 0);
  DeviceBudget& budget = DeviceBudget::get_for_device(attributes.st_dev);
  for (const size_t byte_count : {512 * kKiB, 512 * kKiB + 1, kMiB - 1, kMiB, kMiB + 4 * kKiB}) {
    const Buffer content = make_content(byte_count);
    ASSERT_TRUE(run(store_->put("a/object", content)));
    budget.record_journal_write(std::chrono::steady_clock::now());
    EXPECT_TRUE(run(store_->get("a/object")).value() == content) << byte_count;
  }
}

TEST_P(DirectoryStoreTest, ListHidesUploadsAndRemovesAbandonedOnes) {
  const std::string path = directory_.get_path() + "/objects/.upload-1";
  std::ofstream(path) << "partial";
  EXPECT_THAT(list_names(""), testing::IsEmpty());
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) - 2h);
  EXPECT_THAT(list_names(""), testing::IsEmpty());
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_P(DirectoryStoreTest, LinkedFileSharesItsBlocksAndOutlivesBothNames) {
  const Buffer content = make_content(5000);
  const std::string path = write_local_file(content);
  EXPECT_TRUE(run(store_->shares_file_system(directory_.get_path() + "/missing/cache")));
  EXPECT_FALSE(run(store_->shares_file_system("/proc")));
  ASSERT_TRUE(run(store_->link_file("a/object", path)));
  ASSERT_TRUE(run(store_->link_file("a/object", path)));
  EXPECT_EQ(std::filesystem::hard_link_count(path), 2);
  std::filesystem::remove(path);
  const std::shared_ptr<File> file = run(store_->open_object("a/object", false)).value();
  ASSERT_TRUE(run(store_->remove("a/object")));
  const auto read_file = [](File& source) -> Task<Result<Buffer>> {
    co_return co_await source.read(0, kMiB);
  };
  EXPECT_TRUE(run(read_file(*file)).value() == content);
  EXPECT_EQ(run(store_->open_object("a/object", false)).error().code, ErrorCode::kNotFound);
}

TEST_P(DirectoryStoreTest, MalformedLocationsAreRefused) {
  for (const char* location : {"s3://bucket/a", "http://127.0.0.1", "http:///bucket"}) {
    EXPECT_THAT(open_object_store(*system_, location).error().message, HasSubstr("BUCKET"));
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, DirectoryStoreTest, testing::Values("Directory"), kGetParameter);

using S3StoreTest = ObjectStoreTest;

TEST_P(S3StoreTest, CallFailsAfterRetryDurationAndSurvivesShorterOutage) {
  ASSERT_TRUE(run(store_->put("object", make_content(10))));
  minio_->kill();
  EXPECT_EQ(run(open_s3(minio_->get_bucket_url(), 100ms)->get("object")).error().code,
            ErrorCode::kUnavailable);
  system_->start_timer(200ms, [this] { minio_->start(); });
  EXPECT_TRUE(run(store_->get("object")).value() == make_content(10));
}

TEST_P(S3StoreTest, FileThatGoesInPartsIsStoredWhole) {
  ASSERT_TRUE(run(store_->put("identity", {})));
  store_->require_identity("identity");
  const Buffer content = make_content(70 * kMiB + 3);
  const Status status = run(store_->put_file("a/large", write_local_file(content)));
  ASSERT_TRUE(status) << to_string(status.error());
  EXPECT_TRUE(run(store_->get("a/large")).value() == content);
  EXPECT_TRUE(run(store_->remove_partial_uploads("a/")));
}

// MinIO lists only the uploads of one key.
TEST(InterruptedUploadTest, FailedUploadAndRemovalAbortTheirParts) {
  std::mutex mutex;
  std::set<std::string> aborted_ids;
  const auto handle_request = [&](HttpServerRequest request) -> HttpServerResponse {
    const std::lock_guard lock(mutex);
    if (request.method == "DELETE") aborted_ids.insert(request.query["uploadId"]);
    if (request.method == "POST")
      return {200, "application/xml", "<R><UploadId>new</UploadId></R>"};
    if (request.method != "GET") return {};
    return {200, "application/xml",
            "<R><Upload><Key>a/1</Key><UploadId>o+ld</UploadId></Upload>"
            "<Upload><Key>b/1</Key><UploadId>other</UploadId></Upload></R>"};
  };
  const auto server = HttpServer::start("127.0.0.1", 0, nullptr, [&](auto request, auto respond) {
                        respond(handle_request(std::move(request)));
                      }).value();
  const auto runtime = SystemRuntime::create().value();
  const std::string url = fmt::format("http://127.0.0.1:{}/pages", server->get_port());
  const auto store = open_s3_store(*runtime, {url, {kCredentials}, 1s}).value();
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/sparse";
  std::ofstream(path) << "start";
  std::filesystem::resize_file(path, 65 * kMiB);
  EXPECT_FALSE(
      runtime->run_task(store->put_file("a/2", path)));  // The server refuses large bodies.
  EXPECT_TRUE(runtime->run_task(store->remove_partial_uploads("a/")));
  const auto get_aborted_ids = [&] {
    const std::lock_guard lock(mutex);
    return aborted_ids;
  };
  Signal signal(*runtime);
  for (int count = 0; count < 6000 && get_aborted_ids().size() < 2; ++count) {
    runtime->run_task(signal.wait_until(runtime->get_time() + 10ms));
  }
  EXPECT_THAT(get_aborted_ids(), testing::ElementsAre("new", "o+ld"));
}

TEST_P(S3StoreTest, WrongSecretAndMissingBucketAreNamed) {
  S3Credentials credentials = kCredentials;
  credentials.secret_access_key = "other-secret";
  EXPECT_THAT(to_string(run(open_s3(minio_->get_bucket_url(), 60s, credentials)->get("a")).error()),
              HasSubstr("SignatureDoesNotMatch"));
  const Error error = run(open_s3(minio_->get_bucket_url() + "2", 60s)->get("a")).error();
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("NoSuchBucket"));
}

TEST_P(S3StoreTest, SilentServerTimesOut) {
  std::vector<std::shared_ptr<Connection>> connections;
  const auto listener =
      system_->get_network()
          .listen("127.0.0.1:0", [&](auto connection) { connections.push_back(connection); })
          .value();
  const auto store = open_s3("http://" + listener->get_address() + "/pages", 1s);
  EXPECT_EQ(run(store->get_range("a", 0, 1)).error().code, ErrorCode::kTimeout);
}

TEST(ThrottledStoreTest, ThrottlingCodesAreRetriedAndCounted) {
  const std::array<HttpServerResponse, 4> responses{
      {{503, "application/xml", "<Error><Code>SlowDown</Code></Error>"},
       {429, "application/xml", ""},
       {400, "application/xml", "<Error><Code>ThrottlingException</Code></Error>"},
       {200, "application/octet-stream", "content"}}};
  size_t request_count = 0;
  const auto server = HttpServer::start("127.0.0.1", 0, nullptr, [&](auto, auto respond) {
                        respond(responses.at(request_count++));
                      }).value();
  const auto runtime = SystemRuntime::create().value();
  const std::string url = fmt::format("http://127.0.0.1:{}/pages", server->get_port());
  const auto store = open_s3_store(*runtime, {url, {kCredentials}, 60s}).value();
  const Counter& counter = get_counter("object_store_throttled_requests_total", "");
  const double first_count = counter.Value();
  const TimePoint start_time = runtime->get_time();
  EXPECT_EQ(to_text(runtime->run_task(store->get("a")).value()), "content");
  EXPECT_EQ(counter.Value() - first_count, 3);
  // The first refusal sets no limit.
  EXPECT_GE(runtime->get_time() - start_time, 400ms);  // Two intervals at the lowest rate.
}

uint64_t count_read_bytes() {
  std::string label;
  uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> label >> byte_count;
  return byte_count;
}

TEST(HttpsStoreTest, NewConnectionsDoNotReadTheSystemCaFileAgain) {
  const auto runtime = SystemRuntime::create().value();
  size_t connection_count = 0;
  const auto listener =
      runtime->get_network().listen("127.0.0.1:0", [&](auto) { ++connection_count; }).value();
  const auto store =
      open_s3_store(*runtime,
                    {"https://" + listener->get_address() + "/pages", {kCredentials}, 1ms})
          .value();
  const auto count_bytes_of_connections = [&](size_t end_count) {
    const uint64_t first_byte_count = count_read_bytes();
    while (connection_count < end_count) EXPECT_FALSE(runtime->run_task(store->get("a")));
    return count_read_bytes() - first_byte_count;
  };
  count_bytes_of_connections(10);
  // The file has about 200 KiB.
  EXPECT_LT(count_bytes_of_connections(40), 400 * kKiB);
}

INSTANTIATE_TEST_SUITE_P(Stores, S3StoreTest, testing::Values("S3"), kGetParameter);

}  // namespace
}  // namespace pagestore
