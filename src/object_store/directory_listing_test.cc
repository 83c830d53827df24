#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "net/system_runtime.h"
#include "object_store/object_store.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;

TEST(DirectoryListingTest, ObjectThatIsBeingReplacedIsListed) {
  std::string root = fs::temp_directory_path() / "listing-XXXXXX";
  ASSERT_NE(::mkdtemp(root.data()), nullptr);
  fs::create_directory(root + "/backups");
  const auto get_path = [&](size_t index) { return fmt::format("{}/backups/{}", root, index); };
  std::ofstream(get_path(0)).close();
  const auto runtime = SystemRuntime::create().value();
  const auto store = open_object_store(*runtime, root).value();
  size_t empty_count = 0;
  {
    const std::jthread replacer([&](const std::stop_token& token) {
      for (size_t index = 0; !token.stop_requested(); ++index) {
        std::ofstream(get_path(index + 1)).close();
        fs::remove(get_path(index));
      }
    });
    for (int attempt = 0; attempt < 3000; ++attempt) {
      empty_count += runtime->run_task(store->list("backups/")).value().empty();
    }
  }
  fs::remove_all(root);
  EXPECT_EQ(empty_count, 0);
}

}  // namespace
}  // namespace pagestore
