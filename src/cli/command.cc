#include "cli/command.h"

#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/print_text.h"

namespace pagestore {
namespace {

bool has_printed_result = false;

}  // namespace

Status GlobalOptions::require_cluster_directory() const {
  if (!cluster_directory.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "--cluster DIR or PAGESTORE_CLUSTER is required");
}

void GlobalOptions::print_result(const Json& document, std::string_view text) const {
  has_printed_result = true;
  if (prints_json) {
    print_text(stdout, "{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
  } else if (!text.empty()) {
    print_text(stdout, "{}{}", text, text.ends_with('\n') ? "" : "\n");
  }
  std::fflush(stdout);
}

std::vector<CommandDefinition>& get_command_definitions() {
  static std::vector<CommandDefinition> definitions;
  return definitions;
}

void print_failure(const GlobalOptions& options, const Error& error) {
  print_text(stderr, "pagestore: {}\n", error);
  if (has_printed_result) return;
  const Json details{{"code", get_error_name(error.code)}, {"message", error.message}};
  options.print_result({{"error", details}}, "");
}

}  // namespace pagestore
