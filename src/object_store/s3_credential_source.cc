#include "object_store/s3_credential_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "base/environment.h"
#include "base/quote.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpTooManyRequests = 429;
constexpr int kHttpInternalServerError = 500;

// The values become part of HTTP headers.
Status check_header_value(std::string_view description, std::string_view value) {
  if (std::ranges::none_of(value, absl::ascii_iscntrl)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has a control character", description);
}

Result<S3Credentials> validate_credentials(S3Credentials credentials, std::string_view origin) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} lacks the access key ID or the secret key",
                      origin);
  }
  RETURN_IF_ERROR(check_header_value(
      fmt::format("a key or token of {}", origin),
      credentials.access_key_id + credentials.secret_access_key + credentials.session_token));
  return credentials;
}

// get_field(name) returns the text of a field of the response from url.
Result<S3Credentials> read_temporary_credentials(const auto& get_field, const char* token_field,
                                                 const std::string& url) {
  absl::Time expiry;
  if (!absl::ParseTime(absl::RFC3339_full, get_field("Expiration"), &expiry, nullptr)) {
    return make_error(ErrorCode::kUnavailable,
                      "the response of url={} has no credentials with a valid Expiration", url);
  }
  return validate_credentials(
      {get_field("AccessKeyId"), get_field("SecretAccessKey"), get_field(token_field),
       std::max<int64_t>(absl::ToUnixMillis(expiry), 0)},
      "the response of url=" + url);
}

// Parses without exceptions, whose messages would quote the input.
Result<S3Credentials> parse_json_credentials(const std::string& body, const std::string& url) {
  const auto document = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* name) {
    const auto field = document.find(name);
    return field != document.end() && field->is_string() ? field->get<std::string>() : "";
  };
  return read_temporary_credentials(get_field, "Token", url);
}

// Returns the body of a response with status 200. An error message omits secret.
Task<Result<std::string>> fetch_body(HttpClient& client, HttpRequest request,
                                     std::string secret = "") {
  request.tls.ca_file = get_environment_variable("AWS_CA_BUNDLE");
  request.max_response_bytes = kMiB;
  CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await client.send(request));
  const int status = response.status_code;
  if (status == kHttpOk) co_return std::string(to_text(response.body));
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("ErrorResponse").child("Error");
  const std::string_view code = error.child_value("Code");
  const bool is_temporary = status >= kHttpInternalServerError || status == kHttpTooManyRequests ||
                            code == "Throttling" || code == "IDPCommunicationError";
  co_return make_error(is_temporary ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                       "{} {}: status_code={} {} {}", request.method, request.url, status, code,
                       absl::StrReplaceAll(error.child_value("Message"), {{secret, "..."}}));
}

Task<Result<std::string>> load_text(Scheduler& scheduler, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::string text, co_await run_offloaded(scheduler, [path] {
                        return read_credential_file(path);
                      }));
  co_return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF")));
}

Task<Result<S3Credentials>> load_profile(std::string path, std::string profile_name,
                                         Scheduler& scheduler, HttpClient& /*client*/) {
  CO_ASSIGN_OR_RETURN(const std::string text, co_await load_text(scheduler, path));
  std::istringstream stream(text);
  boost::property_tree::ptree profiles;
  try {
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    co_return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.line(),
                         error.message());
  }
  const auto profile = profiles.find(profile_name);
  if (profile == profiles.not_found()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} has no profile={}", path,
                         quote_text(profile_name));
  }
  const auto get_value = [&](const char* key) {
    const auto entry = std::ranges::find_if(profile->second, [&](const auto& child) {
      return absl::EqualsIgnoreCase(child.first, key);
    });
    return entry != profile->second.end() ? entry->second.data() : std::string();
  };
  co_return validate_credentials(
      {get_value("aws_access_key_id"), get_value("aws_secret_access_key"),
       get_value("aws_session_token")},
      fmt::format("profile={} of {}", quote_text(profile_name), path));
}

// AssumeRoleWithWebIdentity needs no signature.
Task<Result<S3Credentials>> assume_role(std::string url, std::string role_arn,
                                        std::string token_path, Scheduler& scheduler,
                                        HttpClient& client) {
  CO_ASSIGN_OR_RETURN(const std::string token, co_await load_text(scheduler, token_path));
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}"
      "&WebIdentityToken={}",
      percent_encode(role_arn),
      percent_encode(get_environment_variable("AWS_ROLE_SESSION_NAME", "pagestore")),
      percent_encode(token));
  const HttpRequest request{.method = "POST",
                            .url = url,
                            .headers = {"Content-Type: application/x-www-form-urlencoded"},
                            .body = Buffer::copy_from(to_bytes(form))};
  CO_ASSIGN_OR_RETURN(const std::string body, co_await fetch_body(client, request, token));
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node fields =
      document.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
  co_return read_temporary_credentials(
      [&](const char* name) -> std::string { return fields.child_value(name); }, "SessionToken",
      url);
}

Task<Result<S3Credentials>> fetch_container_credentials(std::string url, Scheduler& scheduler,
                                                        HttpClient& client) {
  std::string token = get_environment_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN");
  const std::string path = get_environment_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE");
  if (!path.empty()) {
    CO_ASSIGN_OR_RETURN(token, co_await load_text(scheduler, path));
  }
  CO_RETURN_IF_ERROR(check_header_value("the container's authorization token", token));
  HttpRequest request{.url = url};
  if (!token.empty()) request.headers.push_back("Authorization: " + token);
  CO_ASSIGN_OR_RETURN(const std::string body, co_await fetch_body(client, request, token));
  co_return parse_json_credentials(body, url);
}

bool is_role_name(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("_+=,.@-", character);
  });
}

// Version 2 of the instance metadata protocol.
Task<Result<S3Credentials>> fetch_instance_credentials(std::string endpoint,
                                                       Scheduler& /*scheduler*/,
                                                       HttpClient& client) {
  HttpRequest request{.method = "PUT",
                      .url = endpoint + "/latest/api/token",
                      .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"}};
  CO_ASSIGN_OR_RETURN(const std::string token, co_await fetch_body(client, request));
  CO_RETURN_IF_ERROR(check_header_value("the response of url=" + request.url, token));
  request = {.url = endpoint + "/latest/meta-data/iam/security-credentials/",
             .headers = {"X-aws-ec2-metadata-token: " + token}};
  CO_ASSIGN_OR_RETURN(const std::string role_names, co_await fetch_body(client, request, token));
  const std::string role_name = role_names.substr(0, role_names.find_first_of("\r\n"));
  // Error messages quote the URL, and another kind of endpoint can respond with credentials.
  if (!is_role_name(role_name)) {
    co_return make_error(ErrorCode::kUnavailable, "the response of url={} is not a role name",
                         request.url);
  }
  request.url += role_name;
  CO_ASSIGN_OR_RETURN(const std::string body, co_await fetch_body(client, request, token));
  co_return parse_json_credentials(body, request.url);
}

// Returns an empty string if the variable is not set.
Result<std::string> get_url_variable(const char* name) {
  std::string url = get_environment_variable(name);
  if (url.empty()) return url;
  if (const Status status = check_http_url(url); !status) {
    return wrap_error(status.error(), "{}: {}", name, status.error().message);
  }
  return url;
}

Result<S3CredentialSource> select_source() {
  if (const auto path = get_environment_variable("AWS_WEB_IDENTITY_TOKEN_FILE"); !path.empty()) {
    const std::string role_arn = get_environment_variable("AWS_ROLE_ARN");
    if (role_arn.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN");
    }
    ASSIGN_OR_RETURN(const std::string endpoint, get_aws_endpoint("AWS_ENDPOINT_URL_STS"));
    return std::bind_front(assume_role, endpoint + "/", role_arn, path);
  }
  if (const auto path = get_environment_variable("AWS_SHARED_CREDENTIALS_FILE"); !path.empty()) {
    return std::bind_front(load_profile, path, get_environment_variable("AWS_PROFILE", "default"));
  }
  ASSIGN_OR_RETURN(std::string url, get_container_credentials_url());
  if (!url.empty()) return std::bind_front(fetch_container_credentials, url);
  ASSIGN_OR_RETURN(url, get_url_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT"));
  if (url.ends_with('/')) url.pop_back();
  if (!url.empty()) return std::bind_front(fetch_instance_credentials, url);
  return make_error(ErrorCode::kInvalidArgument,
                    "S3 needs credentials: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be "
                    "set, or one of AWS_WEB_IDENTITY_TOKEN_FILE, AWS_SHARED_CREDENTIALS_FILE, "
                    "AWS_CONTAINER_CREDENTIALS_FULL_URI, AWS_CONTAINER_CREDENTIALS_RELATIVE_URI "
                    "and AWS_EC2_METADATA_SERVICE_ENDPOINT");
}

}  // namespace

Result<S3CredentialOptions> read_s3_credential_environment() {
  const S3Credentials keys{get_environment_variable("AWS_ACCESS_KEY_ID"),
                           get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                           get_environment_variable("AWS_SESSION_TOKEN")};
  S3CredentialOptions options;
  if (keys.access_key_id.empty() && keys.secret_access_key.empty()) {
    ASSIGN_OR_RETURN(options.source, select_source());
  } else if (keys.access_key_id.empty() || keys.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set together");
  } else {
    ASSIGN_OR_RETURN(options.constant_credentials, validate_credentials(keys, "the environment"));
  }
  return options;
}

Result<std::string> get_container_credentials_url() {
  constexpr const char* kEcsAgentUrl = "http://169.254.170.2";
  ASSIGN_OR_RETURN(std::string url, get_url_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI"));
  const std::string path = get_environment_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  if (!url.empty() || path.empty()) return url;
  // Any other start could change the host.
  if (!path.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI must start with \"/\"");
  }
  RETURN_IF_ERROR(check_http_url(kEcsAgentUrl + path));
  return kEcsAgentUrl + path;
}

Result<std::string> get_aws_endpoint(const char* variable_name) {
  ASSIGN_OR_RETURN(std::string url, get_url_variable(variable_name));
  if (url.empty()) {
    ASSIGN_OR_RETURN(url, get_url_variable("AWS_ENDPOINT_URL"));
  }
  if (url.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} or AWS_ENDPOINT_URL must be set to the service's http(s)://HOST[:PORT]",
                      variable_name);
  }
  if (url.ends_with('/')) url.pop_back();
  return url;
}

}  // namespace pagestore
