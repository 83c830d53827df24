#include "cli/config_file.h"

#include "config/table_reader.h"

namespace pagestore {
namespace {

using Texts = std::vector<std::string>;

// Returns the value as the occurrences of an option on a command line.
Result<Texts> convert_value(const toml::node& node, ValueType type) {
  const auto refuse = [](std::string_view expected) {
    return make_error(ErrorCode::kInvalidArgument, "must be {}", expected);
  };
  switch (type) {
    case ValueType::kBoolean:
      if (!node.is_boolean()) return refuse("true or false, without quotes");
      return node.ref<bool>() ? Texts{""} : Texts{};
    case ValueType::kInteger:
      if (!node.is_integer()) return refuse("an integer, without quotes or a unit");
      return Texts{std::to_string(node.ref<int64_t>())};
    case ValueType::kNumber:
      if (!node.is_number()) return refuse("a number, without quotes or a unit");
      return Texts{node.is_integer() ? std::to_string(node.ref<int64_t>())
                                     : fmt::to_string(node.ref<double>())};
    case ValueType::kList:
      return convert_list(node);
    case ValueType::kString:
      break;
  }
  if (!node.is_string()) return refuse("a string in quotes");
  if (node.ref<std::string>().find('\0') != std::string::npos) return refuse("free of NUL bytes");
  return Texts{node.ref<std::string>()};
}

void apply_option(TableReader& reader, const Argument& argument, bool is_overridden) {
  const std::string_view key = std::string_view(argument.name).substr(2);
  const toml::node* node = reader.find_node(key);
  if (node == nullptr || is_overridden) return;
  const Result<Texts> texts = convert_value(*node, argument.type);
  if (!texts) return reader.report_error(key, texts.error().message);
  for (const std::string& text : *texts) {
    if (const Status status = argument.parse(text); !status) {
      return reader.report_error(key, "is invalid: " + status.error().message);
    }
  }
}

}  // namespace

Result<Texts> convert_list(const toml::node& node) {
  if (node.is_string()) return Texts{node.ref<std::string>()};
  const toml::array* array = node.as_array();
  if (array == nullptr || !array->is_homogeneous<std::string>()) {
    return make_error(ErrorCode::kInvalidArgument, "must be a non-empty array of strings");
  }
  Texts texts;
  for (const toml::node& element : *array) texts.push_back(element.ref<std::string>());
  return texts;
}

Result<std::set<std::string>> apply_config_file(const std::string& path,
                                                const ArgumentList& arguments,
                                                const std::set<std::string>& overridden_names) {
  ASSIGN_OR_RETURN(const toml::table document, load_toml_file(path));
  std::set<std::string> given_names = overridden_names;
  Status status;
  {
    TableReader reader(document, "", status);
    for (const Argument& argument : arguments.get_arguments()) {
      if (!argument.name.starts_with("--") || !argument.is_configurable) continue;
      apply_option(reader, argument, overridden_names.contains(argument.name));
      if (document.contains(argument.name.substr(2))) given_names.insert(argument.name);
    }
  }
  RETURN_IF_ERROR(status);
  return given_names;
}

}  // namespace pagestore
