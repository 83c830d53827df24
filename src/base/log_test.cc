#include "base/log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/lsn.h"

namespace pagestore {
namespace {

// One test, because JSON output cannot be turned off again.
TEST(LogTest, ValuesStayInTheirFieldInBothFormats) {
  static std::ostringstream output;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_mt>(output)));
  spdlog::set_pattern("%v");
  const std::string name = "a\" b=1\n{}%v\xff";
  const auto take_output = [] { return std::exchange(output, {}).str(); };
  const auto write_line = [&] {
    log_debug("hidden");
    log_warning("example", {{"name", name},
                            {"count", 3},
                            {"lsn", Lsn{16}},
                            {"is_up", true},
                            {"load", HUGE_VAL},
                            {"digits", "007"}});
    return take_output();
  };
  EXPECT_EQ(
      write_line(),
      "example name=\"a\\\" b=1\\n{}%v\uFFFD\" count=3 lsn=0/10 is_up=true load=inf digits=007\n");

  enable_json_log("node-1");
  const std::string line = write_line();
  EXPECT_EQ(std::ranges::count(line, '\n'), 1);
  nlohmann::json document = nlohmann::json::parse(line);
  EXPECT_THAT(document["time"].get<std::string>(), testing::MatchesRegex("20.*T.*Z"));
  document.erase("time");
  EXPECT_EQ(document, nlohmann::json::parse(R"({"level": "warning", "node": "node-1",
      "event": "example", "fields": {"name": "a\" b=1\n{}%v\uFFFD", "count": 3, "lsn": "0/10",
      "is_up": true, "load": "inf", "digits": "007"}})"));

  spdlog::info("a \"plain\" line");
  EXPECT_EQ(nlohmann::json::parse(take_output())["fields"]["text"], "a \"plain\" line");
}

}  // namespace
}  // namespace pagestore
