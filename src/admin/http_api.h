#pragma once

#include "admin/admin_client.h"
#include "admin/http_server.h"
#include "admin/status_cache.h"
#include "rpc/cluster_secret.h"
#include "traffic/stage_totals.h"

namespace fedpool::admin {

// Authenticates, validates and dispatches one request. Only the static files of the dashboard and the OpenAPI document,
// which contain no cluster data, are served without a token. The tokens of `previous_key`, unless null, are valid too.
// `stages` and `key_service`, which may be null, are those of the gateway that serves the request.
Task<HttpResponse> handle_http_request(AdminClient& admin, StatusCache& cache, const rpc::ClusterSecret& secret,
                                       HttpRequest request, const rpc::SecretKey* previous_key = nullptr,
                                       traffic::GatewayStages stages = {},
                                       encryption::KeyService* key_service = nullptr);

}  // namespace fedpool::admin
