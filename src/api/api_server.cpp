#include "api/api_server.h"

#include <fcntl.h>

#include <charconv>

#include "api/access_policy.h"
#include "api/assets.h"
#include "api/command_runner.h"
#include "api/event_stream.h"
#include "api/openapi.h"
#include "api/responses.h"
#include "api/shared_queries.h"
#include "base/log.h"
#include "node/stop_signal.h"

namespace tfb {
namespace {

constexpr std::string_view kStreamPath = "/api/v1/events/stream";

// Authenticated requests that wait are never replaced, so there is always a connection that can be.
static_assert(CommandRunner::kMaxCommandCount + CommandRunner::kReservedStopCount +
                  2 * SharedQueries::kMaxRequestCount + EventStream::kMaxSubscriberCount <
              HttpServer::kMaxConnectionCount);

std::map<std::string, HttpResponse> create_static_responses() {
  const auto make_response = [](std::string_view name, std::string_view content_type) {
    return HttpResponse{.content_type = content_type,
                        .body = std::make_shared<std::string>(get_asset(name))};
  };
  return {{"/", make_response("page.html", "text/html; charset=utf-8")},
          {"/page.css", make_response("page.css", "text/css; charset=utf-8")},
          {"/page.js", make_response("page.js", "text/javascript; charset=utf-8")},
          {"/api/v1/openapi.json", make_json_response(describe_openapi())}};
}

void require_method(const HttpRequest& request, const std::string& method) {
  if (request.method == method) return;
  throw HttpError(405,
                  fmt::format("the method {} is invalid for {}: expected {}", request.method,
                              request.path, method),
                  fmt::format("Allow: {}\r\n", method));
}

// From `Cache-Control: max-age=SECONDS`.
Duration get_max_age(const HttpRequest& request) {
  constexpr std::string_view kDirective = "max-age=";
  const std::string header = request.get_header("cache-control");
  std::uint16_t seconds = 0;
  if (header.starts_with(kDirective)) {
    std::from_chars(header.data() + kDirective.size(), header.data() + header.size(), seconds);
  }
  return std::chrono::seconds(seconds);
}

// A browser that resumes a stream repeats the first URL, so the header has priority.
std::optional<EventCursor> get_cursor(const HttpRequest& request) {
  const Json arguments = parse_query_string(request.query);
  if (arguments.size() > arguments.count("after")) {
    throw std::invalid_argument(fmt::format("{} has only the parameter after", kStreamPath));
  }
  if (request.headers.contains("last-event-id"))
    return parse_cursor(request.get_header("last-event-id"));
  if (arguments.empty()) return std::nullopt;
  return parse_cursor(arguments["after"]);
}

// The queries and streams of one class of clients, which has its own limits.
struct QueryServices {
  QueryServices(EventLoop& loop, HttpServer& server, const std::string& config_path)
      : events(loop, server, config_path),
        status_queries(loop, server),
        ledger_queries(loop, server) {}

  EventStream events;
  // Each has its own threads, so that slow queries delay neither the status nor a command.
  SharedQueries status_queries;
  SharedQueries ledger_queries;
};

// Routes the requests. All of its state is a cache, so a site can restart it or run several.
class ApiServer {
 public:
  ApiServer(EventLoop& loop, FileDescriptor socket, AccessPolicy policy,
            const std::string& config_path)
      : config_path_(config_path),
        policy_(policy),
        http_(loop, std::move(socket),
              {.on_request = std::bind_front(&ApiServer::handle_request, this),
               .on_stream_drained = std::bind_front(&ApiServer::handle_drained_stream, this),
               .on_input_ended = std::bind_front(&ApiServer::handle_ended_input, this),
               .on_closed = std::bind_front(&ApiServer::handle_ended_input, this)}),
        authenticated_(loop, http_, config_path),
        anonymous_(loop, http_, config_path),
        commands_(loop, http_) {}

 private:
  void handle_request(HttpClientId id, const HttpRequest& request) {
    try {
      route_request(id, request);
    } catch (const std::exception& error) {
      const HttpResponse response = make_error_response(error);
      log_warning("request_refused", {{"peer", request.peer_address.get_endpoint().host},
                                      {"path", request.path.substr(0, 100)},
                                      {"status", response.status}});
      http_.send_response(id, response);
    }
  }

  void handle_drained_stream(HttpClientId id) {
    authenticated_.events.handle_drained_stream(id);
    anonymous_.events.handle_drained_stream(id);
  }

  // A client that has closed only its own direction still gets the reply of a query or a command.
  void handle_ended_input(HttpClientId id) {
    commands_.cancel_command(id);
    if (authenticated_.events.remove_subscriber(id) || anonymous_.events.remove_subscriber(id))
      http_.close_connection(id);
  }

  void route_request(HttpClientId id, const HttpRequest& request) {
    policy_.check_origin(request);
    const bool is_authenticated = policy_.is_authenticated(request);
    http_.set_authenticated(id, is_authenticated);
    QueryServices& services = is_authenticated ? authenticated_ : anonymous_;
    if (static_responses_.contains(request.path)) {
      require_method(request, "GET");
      return http_.send_response(id, static_responses_.at(request.path));
    }
    if (request.path == kStreamPath) {
      require_method(request, "GET");
      policy_.check_query(request);
      const std::optional<EventCursor> cursor = get_cursor(request);
      const bool accepts_retry =
          request.get_header("accept").find("text/event-stream") != std::string::npos;
      if (!request.omits_response_body) {
        return services.events.add_subscriber(id, cursor, accepts_retry);
      }
      return http_.send_response(
          id, {.content_type = "text/event-stream", .body = std::make_shared<std::string>()});
    }
    for (Operation& operation : create_http_operations()) {
      if (get_path(operation) != request.path) continue;
      if (operation.kind == Operation::Kind::kCommand) {
        require_method(request, "POST");
        policy_.check_command(request);
        return commands_.start_command(id, {std::move(operation), request, config_path_});
      }
      require_method(request, "GET");
      if (operation.name != kReadinessName) policy_.check_query(request);
      SharedQueries& queries = operation.kind == Operation::Kind::kStatusQuery
                                   ? services.status_queries
                                   : services.ledger_queries;
      return queries.add_request(id, {std::move(operation), request, config_path_},
                                 get_max_age(request));
    }
    throw HttpError(
        404, fmt::format("the path '{:.100}' is unknown: see /api/v1/openapi.json", request.path));
  }

  const std::string config_path_;
  const AccessPolicy policy_;
  const std::map<std::string, HttpResponse> static_responses_ = create_static_responses();
  HttpServer http_;
  QueryServices authenticated_;
  QueryServices anonymous_;
  CommandRunner commands_;
};

SocketAddress get_listen_address(const ApiOptions& options) {
  try {
    if (options.listen_descriptor) return get_local_address(*options.listen_descriptor);
    return resolve_address(parse_endpoint(options.listen_address));
  } catch (const std::exception& error) {
    throw ConfigError(fmt::format("{} is invalid: {}",
                                  options.listen_descriptor ? "--listen-descriptor" : "--listen",
                                  error.what()));
  }
}

FileDescriptor open_socket(const ApiOptions& options, const SocketAddress& address) {
  if (!options.listen_descriptor) return create_listening_socket(address, {});
  check_system_call(fcntl(*options.listen_descriptor, F_SETFL, O_NONBLOCK), "fcntl");
  return FileDescriptor(*options.listen_descriptor);
}

}  // namespace

void run_api_server(const ApiOptions& options) {
  const SocketAddress address = get_listen_address(options);
  const AccessPolicy policy(address, options.viewer_token_file, options.operator_token_file);
  const ClusterConfig config = load_cluster_config(options.config_path);
  load_credentials(config,
                   options.operator_token_file.empty() ? PeerRole::kObserver : PeerRole::kOperator,
                   "operator");
  raise_descriptor_limit(2 * HttpServer::kMaxConnectionCount);
  start_logging("api");
  EventLoop loop;
  StopSignal stop_signal(loop, kExitTimeout);
  ApiServer server(loop, open_socket(options, address), policy, options.config_path);
  log_info("listening",
           {{"url", fmt::format("http://{}/", format_endpoint(address.get_endpoint()))}});
  while (stop_signal.get_signal_count() == 0) loop.run_once();
  log_info("stopped");
  flush_log();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace tfb
