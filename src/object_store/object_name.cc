#include "object_store/object_store.h"

namespace pagestore {

Status validate_object_name(std::string_view name) {
  constexpr std::string_view kValidCharacters = "abcdefghijklmnopqrstuvwxyz0123456789._-/";
  constexpr size_t kNone = std::string_view::npos;
  if (name.empty() || name.find_first_not_of(kValidCharacters) != kNone || name.starts_with('/') ||
      name.starts_with('.') || name.ends_with('/') || name.find("//") != kNone ||
      name.find("/.") != kNone) {
    return make_error(ErrorCode::kInvalidArgument,
                      "object name must be components of [a-z0-9._-] that do not start with '.', "
                      "separated by '/': name=\"{}\"",
                      name);
  }
  return {};
}

Status validate_object_prefix(std::string_view prefix) {
  if (prefix.empty()) return {};
  if (!prefix.ends_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "object prefix must end in '/': prefix=\"{}\"",
                      prefix);
  }
  return validate_object_name(prefix.substr(0, prefix.size() - 1));
}

std::vector<std::string> get_object_names(const std::vector<ObjectInfo>& objects) {
  std::vector<std::string> names;
  names.reserve(objects.size());
  for (const ObjectInfo& object : objects) names.push_back(object.name);
  return names;
}

}  // namespace pagestore
