#include "postgres/state/imported_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>

namespace pagestore::postgres {
namespace {

// The directives, and the settings of type string or enum except the shell commands and
// primary_conninfo.
constexpr std::string_view kTextSettings =
    "include include_dir include_if_exists "
    "application_name archive_library archive_mode backslash_quote backtrace_functions "
    "bonjour_name bytea_output client_encoding client_min_messages cluster_name compute_query_id "
    "config_file constraint_exclusion data_directory datestyle default_table_access_method "
    "default_tablespace default_text_search_config default_toast_compression "
    "default_transaction_isolation dynamic_library_path dynamic_shared_memory_type event_source "
    "extension_destdir external_pid_file force_parallel_mode hba_file huge_pages ident_file "
    "intervalstyle jit_provider krb_server_keyfile lc_messages lc_monetary lc_numeric lc_time "
    "listen_addresses local_preload_libraries log_destination log_directory log_error_verbosity "
    "log_filename log_line_prefix log_min_error_statement log_min_messages log_statement "
    "log_timezone password_encryption plan_cache_mode primary_slot_name promote_trigger_file "
    "recovery_init_sync_method recovery_prefetch recovery_target recovery_target_action "
    "recovery_target_lsn recovery_target_name recovery_target_time recovery_target_timeline "
    "recovery_target_xid restrict_nonsystem_relation_kind search_path session_preload_libraries "
    "session_replication_role shared_memory_type shared_preload_libraries ssl_ca_file "
    "ssl_cert_file ssl_ciphers ssl_crl_dir ssl_crl_file ssl_dh_params_file ssl_ecdh_curve "
    "ssl_key_file ssl_max_protocol_version ssl_min_protocol_version stats_fetch_consistency "
    "synchronous_commit synchronous_standby_names syslog_facility syslog_ident temp_tablespaces "
    "timezone timezone_abbreviations trace_recovery_messages track_functions "
    "unix_socket_directories unix_socket_group wal_compression wal_consistency_checking wal_level "
    "wal_sync_method xmlbinary xmloption "
    // Since PostgreSQL 16, 17 or 18.
    "composite_type_mismatch createrole_self_grant debug_io_direct "
    "debug_logical_replication_streaming debug_parallel_query extension_control_path "
    "file_copy_method file_extend_method icu_validation_level io_method log_connections "
    "oauth_validator_libraries output_plugin_libraries ssl_groups ssl_tls13_ciphers "
    "synchronized_standby_slots";
constexpr std::string_view kModules =
    "auth_delay auto_explain pg_prewarm pg_stat_statements pg_trgm pgaudit plpgsql";
constexpr std::string_view kBooleans = "on of off t tr tru true f fa fal fals false y ye yes n no";
constexpr std::string_view kUnits = "b kb mb gb tb us ms s min h d";
// A longer number in the setting of an unknown module could be a PIN or a key.
constexpr size_t kMaxCustomDigitCount = 3;

constexpr std::string_view kAuthenticationOptions =
    "clientcert clientname compat_realm include_realm krb_realm ldapbasedn ldapbinddn ldapport "
    "ldapprefix ldapscheme ldapsearchattribute ldapsearchfilter ldapserver ldapsuffix ldaptls "
    "ldapurl map pam_use_hostname pamservice radiusidentifiers radiusports radiusservers "
    "upn_username delegate_ident_mapping issuer scope validator";

bool contains_word(std::string_view words, std::string_view word) {
  while (!words.empty()) {
    const size_t size = std::min(words.find(' '), words.size());
    if (words.substr(0, size) == word) return true;
    words.remove_prefix(std::min(size + 1, words.size()));
  }
  return false;
}

struct Token {
  std::string_view text;  // With its quotes.
  bool continues_field = false;
};

std::vector<Token> split_tokens(std::string_view line) {
  std::vector<Token> tokens;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(" \t\r,"), line.size()));
    if (line.empty() || line.front() == '#') return tokens;
    size_t size = 0;
    for (bool is_quoted = false; size < line.size(); ++size) {
      if (!is_quoted && std::string_view(" \t\r,#").find(line[size]) != std::string_view::npos)
        break;
      is_quoted ^= line[size] == '"';
    }
    tokens.push_back({line.substr(0, size), line.substr(size).starts_with(',')});
    line.remove_prefix(size);
  }
}

void append_rule(std::string_view line, size_t name_field_count, FilteredRules& rules) {
  const std::vector<Token> tokens = split_tokens(line);
  size_t field_index = 0;
  bool is_option = false;
  for (const auto& [text, continues_field] : tokens) {
    std::string unquoted_text(text);
    std::erase(unquoted_text, '"');
    const size_t name_size = unquoted_text.find('=');
    const std::string name =
        name_size == std::string::npos ? "" : unquoted_text.substr(0, name_size);
    is_option |= field_index >= name_field_count && !name.empty();
    const bool is_include = text.starts_with('@') && unquoted_text.size() > 1;
    if (is_option && !is_include && !contains_word(kAuthenticationOptions, name)) {
      rules.text += name + "=removed";
      rules.has_removed_value = true;
    } else {
      rules.text += text;
      if (is_include) {
        rules.includes.push_back({unquoted_text.substr(1), field_index < name_field_count});
      }
    }
    rules.text += continues_field ? ',' : ' ';
    if (!continues_field) ++field_index;
  }
  if (tokens.empty()) return;
  if (tokens.size() == 2 &&
      contains_word("include include_dir include_if_exists", tokens[0].text)) {
    rules.directives.push_back({std::string(tokens[0].text), std::string(tokens[1].text)});
    std::erase(rules.directives.back().value, '"');
  }
  // The separator keeps a last backslash from continuing the line.
  if (!tokens.back().text.ends_with('\\')) rules.text.pop_back();
  rules.text += '\n';
}

}  // namespace

bool is_imported_setting(const ConfigurationLine& line) {
  const size_t module_size = line.name.find('.');
  const bool is_custom = module_size != std::string::npos;
  const std::string value = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.value));
  if (contains_word(is_custom ? kModules : kTextSettings, line.name.substr(0, module_size)) ||
      contains_word(kBooleans, value)) {
    return true;
  }
  char* number_end = nullptr;
  std::ignore = std::strtod(value.c_str(), &number_end);
  const auto digit_count = static_cast<size_t>(number_end - value.c_str());
  const std::string unit(absl::StripAsciiWhitespace(number_end));
  if (digit_count == 0) return false;
  return unit.empty() ? !is_custom || digit_count <= kMaxCustomDigitCount
                      : contains_word(kUnits, unit);
}

bool has_unknown_module(const std::string& library_list) {
  const std::vector<std::string> paths =
      absl::StrSplit(library_list, absl::ByAnyChar(", \t\""), absl::SkipEmpty());
  return std::ranges::any_of(paths, [](const std::filesystem::path& path) {
    return !contains_word(kModules, path.stem().native());
  });
}

FilteredRules filter_authentication_rules(std::string_view content, size_t name_field_count) {
  const std::string joined_lines =
      absl::StrReplaceAll(std::string(content), {{"\\\n", ""}, {"\\\r\n", ""}});
  FilteredRules rules;
  for (const auto& line : absl::StrSplit(joined_lines, '\n')) {
    append_rule({line.data(), line.size()}, name_field_count, rules);
  }
  return rules;
}

}  // namespace pagestore::postgres
