// Which parts of PostgreSQL's configuration an import stores. Each rule is an allowlist, because a
// read token gets whatever is stored, and a secret can be in any free text.
#pragma once

#include "postgres/state/configuration_line.h"

namespace pagestore::postgres {

// Returns false for a line of postgresql.conf whose value can have a secret.
[[nodiscard]] bool is_imported_setting(const ConfigurationLine& line);

// Returns true if a value of shared_preload_libraries or the like names a module of which
// is_imported_setting does not accept every setting.
[[nodiscard]] bool has_unknown_module(const std::string& library_list);

struct FilteredRules {
  // A token @PATH.
  struct Include {
    std::string path;
    bool has_only_names = false;  // Otherwise it can have options.
  };

  // A line of the type include, include_if_exists or include_dir, since PostgreSQL 16.
  struct Directive {
    std::string name;
    std::string value;
  };

  std::string text;
  std::vector<Include> includes;
  std::vector<Directive> directives;
  bool has_removed_value = false;
};

// Returns a file in the syntax of pg_hba.conf without its comments. The value of each
// authentication option that can be a secret becomes "removed". The rule then stays valid, and its
// logins fail; without the rule, a later and weaker one could match. The first name_field_count
// fields of a line are no options, even if they contain '='.
[[nodiscard]] FilteredRules filter_authentication_rules(std::string_view content,
                                                        size_t name_field_count);

}  // namespace pagestore::postgres
