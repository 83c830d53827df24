// Configuration files. A key is the name of an option without its dashes, so each option is
// declared once, in an ArgumentList.
#pragma once

#include <set>

#include "cli/arguments.h"
#include "config/table_reader.h"

namespace pagestore {

// Accepts a string, or a non-empty array of strings.
Result<std::vector<std::string>> convert_list(const toml::node& node);

// Sets the options that the TOML file at path names, except overridden_names (such as "--zone").
// Returns the names that either has given. An error names the file, the line and the key.
Result<std::set<std::string>> apply_config_file(const std::string& path,
                                                const ArgumentList& arguments,
                                                const std::set<std::string>& overridden_names = {});

}  // namespace pagestore
