#pragma once

#include <span>

#include "admin/admin_client.h"
#include "admin/http_server.h"
#include "admin/page.h"
#include "admin/status_cache.h"
#include "traffic/stage_totals.h"

namespace fedpool::admin {

// An authorized request whose path, query and body are valid for its route.
struct ApiCall {
  AdminClient& admin;
  StatusCache& cache;
  const rpc::ClusterSecret& secret;
  const traffic::GatewayStages& stages;
  encryption::KeyService* key_service;  // Null without --key-command.
  // The path segments that the route has in braces, in order.
  std::vector<std::string> names;
  // The fields of the body. Those that end in "_ms" are converted to microseconds.
  std::map<std::string, uint64_t> fields;
  pool::LabelList labels;                 // The field "labels".
  std::string pool_name;                  // Of the query; empty if it has none.
  std::vector<std::string> volume_names;  // Of the query.
  bool is_expendable = false;
  bool discards_newer = false;
  bool is_dry_run = false;
  bool requires_headroom = false;
  bool is_forced = false;
  bool is_summary = false;
  uint32_t since_s = kDefaultSloDuration / 1s;
  std::optional<Duration> retention;
  Page page;
  std::string* warning = nullptr;  // Becomes a header of the response.
};

struct ApiRoute {
  std::string method;
  std::string path;
  Task<Result<HttpResponse>> (*handle_call)(const ApiCall&);
  // The body is a JSON object with these fields. All but "labels" are numbers or booleans.
  std::vector<std::string> required_fields;
  std::vector<std::string> optional_fields;
  std::vector<std::string> query_parameters;
};

// resources/openapi.yaml documents the routes.
std::span<const ApiRoute> get_api_routes();

}  // namespace fedpool::admin
