#include "admin/http_api.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/api_routes.h"
#include "admin/api_tokens.h"
#include "admin/pool_scope.h"
#include "admin/resources.h"
#include "base/names.h"
#include "base/tenant_message.h"

namespace fedpool::admin {
namespace {

// A JSON number above this may not be exact.
constexpr double kMaxFieldValue = 0x1p53;

unsigned get_http_status_code(const Status& status) {
  using enum absl::StatusCode;
  static const std::map<absl::StatusCode, unsigned> kHttpCodes{
      {kInvalidArgument, 400},    {kOutOfRange, 400},        {kNotFound, 404}, {kAlreadyExists, 409},
      {kFailedPrecondition, 409}, {kResourceExhausted, 409}, {kAborted, 503},  {kUnavailable, 503},
      {kDeadlineExceeded, 503},   {kPermissionDenied, 403}};
  return kHttpCodes.contains(status.code()) ? kHttpCodes.at(status.code()) : 500;
}

std::optional<HttpResponse> find_static_file(const std::string& path) {
  static const std::map<std::string_view, std::string> kMediaTypes{{".css", "text/css"},
                                                                   {".html", "text/html"},
                                                                   {".js", "text/javascript"},
                                                                   {".svg", "image/svg+xml"},
                                                                   {".yaml", "application/yaml"}};
  for (const auto& [name, contents] : resources::kFiles) {
    if ((path == "/" ? "/index.html" : path) != fmt::format("/{}", name)) continue;
    return HttpResponse{.content_type = kMediaTypes.at(name.substr(name.rfind('.'))) + "; charset=utf-8",
                        .body = std::string(contents)};
  }
  return std::nullopt;
}

// Returns the segments of `path` that `route` has in braces, or nullopt if it does not match.
std::optional<std::vector<std::string>> match_path(const ApiRoute& route, const std::vector<std::string>& path) {
  const std::vector<std::string> pattern = absl::StrSplit(route.path, '/');
  if (pattern.size() != path.size()) return std::nullopt;
  std::vector<std::string> names;
  for (size_t index = 0; index < path.size(); ++index) {
    if (pattern[index].starts_with('{')) {
      names.push_back(path[index]);
    } else if (pattern[index] != path[index]) {
      return std::nullopt;
    }
  }
  return names;
}

Status parse_query_value(const std::string& name, const std::string& text, ApiCall& call) {
  if (name == "pool") return validate_name(call.pool_name = text);
  if (name == "after") return validate_name(call.page.after_name = text);
  if (name == "volumes") {
    // Generated clients encode the commas.
    for (const absl::string_view item : absl::StrSplit(absl::StrReplaceAll(text, {{"%2C", ","}, {"%2c", ","}}), ','))
      FEDPOOL_RETURN_IF_ERROR(validate_name(call.volume_names.emplace_back(item)));
    return absl::OkStatus();
  }
  const std::map<std::string, bool*> switches{{"expendable", &call.is_expendable},
                                              {"discard_newer", &call.discards_newer},
                                              {"dry_run", &call.is_dry_run},
                                              {"force", &call.is_forced},
                                              {"require_headroom", &call.requires_headroom},
                                              {"summary", &call.is_summary}};
  if (switches.contains(name)) {
    const bool is_valid = absl::SimpleAtob(text, switches.at(name));
    return is_valid ? Status() : absl::InvalidArgumentError(name + " must be true or false");
  }
  uint32_t number = 0;
  if (!absl::SimpleAtoi(text, &number) || number == 0) {
    return absl::InvalidArgumentError(
        fmt::format("{} must be an integer from 1 to {}, not {}", name, UINT32_MAX, quote_text(text)));
  }
  if (name == "limit") call.page.limit = number;
  if (name == "since_s") call.since_s = number;
  if (name == "retain_s") call.retention = std::chrono::seconds(number);
  return absl::OkStatus();
}

Status parse_query(const ApiRoute& route, const std::string& query, ApiCall& call) {
  for (const absl::string_view item : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parameter = absl::StrSplit(item, '=');
    if (std::ranges::count(route.query_parameters, parameter.first) == 0) {
      return absl::InvalidArgumentError("unknown query parameter " + quote_text(parameter.first));
    }
    FEDPOOL_RETURN_IF_ERROR(parse_query_value(parameter.first, parameter.second, call));
  }
  return absl::OkStatus();
}

// Servers word their errors for the command line. A flag follows a space, which no name contains.
Status replace_flag_names(const Status& status) {
  const std::string message =
      absl::StrReplaceAll(" " + get_message(status), {{" --capacity", " capacity_bytes"},
                                                      {" --iops", " iops"},
                                                      {" --p99", " p99_ms"},
                                                      {" --copies", " copies"},
                                                      {" --write-percent", " write_percent"},
                                                      {" --request-size", " request_bytes"},
                                                      {" --max-iops", " max_iops"},
                                                      {" --max-bandwidth", " max_bandwidth"},
                                                      {" --snapshot-limit", " snapshot_limit_bytes"},
                                                      {" --size", " size_bytes"},
                                                      {" --retain", " retain_s"},
                                                      {" --duration", " duration_ms"},
                                                      {" --force", " force=true"}});
  return {status.code(), message.substr(1)};
}

Result<uint64_t> parse_field(const std::string& name, const nlohmann::json& value) {
  if (name == "exclusive" || name == "encrypt") {
    if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
    return absl::InvalidArgumentError(fmt::format("field '{}' must be true or false", name));
  }
  const double number = value.is_number() ? value.get<double>() : -1;
  const bool is_milliseconds = name.ends_with("_ms");
  if (number < 0 || number > kMaxFieldValue || (!is_milliseconds && number != std::floor(number))) {
    return absl::InvalidArgumentError(
        fmt::format("field '{}' must be {} from 0 to 2^53, not {}", name, is_milliseconds ? "a number" : "an integer",
                    value.is_number() ? value.dump() : fmt::format("of type {}", value.type_name())));
  }
  return std::llround(is_milliseconds ? number * 1000 : number);
}

Status parse_labels(const nlohmann::json& value, ApiCall& call) {
  const auto is_valid = [](const nlohmann::json& element) { return element.is_string() || element.is_null(); };
  if (!value.is_object() || !std::all_of(value.begin(), value.end(), is_valid))
    return absl::InvalidArgumentError("field 'labels' must be an object whose values are strings or null");
  for (const auto& [key, element] : value.items()) {
    proto::Label& label = *call.labels.Add();
    label.set_key(key);
    if (element.is_string()) label.set_value(element.get<std::string>());
  }
  return absl::OkStatus();
}

Status parse_body(const ApiRoute& route, const std::string& body, ApiCall& call) {
  nlohmann::json document = nlohmann::json::object();
  try {
    if (!body.empty()) document = nlohmann::json::parse(body);
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("the body is not JSON: {:.200}", error.what()));
  }
  if (!document.is_object()) return absl::InvalidArgumentError("the body is not a JSON object");
  for (const auto& [name, value] : document.items()) {
    if (std::ranges::count(route.required_fields, name) + std::ranges::count(route.optional_fields, name) == 0) {
      return absl::InvalidArgumentError("unknown field " + quote_text(name));
    }
    if (name == "labels") {
      FEDPOOL_RETURN_IF_ERROR(parse_labels(value, call));
      continue;
    }
    const Result<uint64_t> number = parse_field(name, value);
    if (!number.ok()) return number.status();
    call.fields[name] = *number;
  }
  for (const std::string& name : route.required_fields) {
    if (!call.fields.contains(name)) return absl::InvalidArgumentError("missing field " + quote_text(name));
  }
  return absl::OkStatus();
}

Task<Result<HttpResponse>> call_route(const ApiRoute& route, ApiCall call, std::string query, std::string body) {
  for (const std::string& name : call.names) FEDPOOL_CO_RETURN_IF_ERROR(validate_name(name));
  FEDPOOL_CO_RETURN_IF_ERROR(parse_query(route, query, call));
  FEDPOOL_CO_RETURN_IF_ERROR(parse_body(route, body, call));
  // A change that fails or is cancelled may have taken effect too.
  const absl::Cleanup invalidate_cache = [&] {
    if (route.method != "GET") call.cache.invalidate();
  };
  std::string warning;
  call.warning = &warning;
  Result<HttpResponse> response = co_await route.handle_call(call);
  if (response.ok() && !warning.empty()) response->headers["Fedpool-Warning"] = warning;
  co_return response;
}

HttpResponse make_authentication_challenge() {
  HttpResponse response = make_error_response(
      401, absl::UnauthenticatedError("send 'Authorization: Bearer TOKEN' with the token from 'fedpool secret token'"));
  response.headers["WWW-Authenticate"] = "Bearer realm=\"fedpool\"";
  return response;
}

}  // namespace

Task<HttpResponse> handle_http_request(AdminClient& admin, StatusCache& cache, const rpc::ClusterSecret& secret,
                                       HttpRequest request, const rpc::SecretKey* previous_key,
                                       traffic::GatewayStages stages, encryption::KeyService* key_service) {
  const std::pair<std::string, std::string> target = absl::StrSplit(request.target, absl::MaxSplits('?', 1));
  const auto& [path, query] = target;
  if (const auto file = find_static_file(path); file && request.method == "GET") co_return *file;
  std::vector<rpc::SecretKey> keys = secret.get_keys();
  if (previous_key != nullptr) keys.push_back(*previous_key);
  const std::optional<Permission> permission = authenticate_header(keys, request.authorization);
  if (!permission) co_return make_authentication_challenge();
  if (permission->role == Role::kReader && request.method != "GET")
    co_return make_error_response(403, absl::PermissionDeniedError("the token is read-only"));

  if (permission->pool && request.admit_tenant && !request.admit_tenant(to_number(permission->pool->pool_id))) {
    co_return make_error_response(503, absl::UnavailableError("the pool has too many requests in progress; repeat it"));
  }

  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  std::vector<std::string> allowed_methods;
  for (const ApiRoute& route : get_api_routes()) {
    const std::optional<std::vector<std::string>> names = match_path(route, segments);
    if (names) allowed_methods.push_back(route.method);
    if (!names || route.method != request.method) continue;
    AdminClient request_admin = admin.make_request_client(request.confirm_client);
    std::optional<AdminClient> pool_admin;
    if (permission->pool) {
      const Status status = check_pool_scope(*permission->pool, route, *names);
      if (!status.ok()) co_return make_error_response(403, status);
      pool_admin.emplace(request_admin.make_pool_client(*permission->pool));
    }
    Result<HttpResponse> response = co_await call_route(
        route, {pool_admin ? *pool_admin : request_admin, cache, secret, stages, key_service, *names}, query,
        request.body);
    if (!response.ok()) {
      const Status error = permission->pool ? redact_for_tenant(response.status()) : response.status();
      co_return make_error_response(get_http_status_code(error), replace_flag_names(error));
    }
    co_return *std::move(response);
  }
  if (allowed_methods.empty()) {
    co_return make_error_response(404, absl::NotFoundError("unknown path " + quote_text(path) + "; see /openapi.yaml"));
  }
  HttpResponse response = make_error_response(
      405, absl::UnimplementedError("this path does not support the method " + quote_text(request.method)));
  response.headers["Allow"] = fmt::to_string(fmt::join(allowed_methods, ", "));
  co_return response;
}

}  // namespace fedpool::admin
