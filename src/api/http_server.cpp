#include "api/http_server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>

#include "api/responses.h"

namespace tfb {
namespace {

namespace http = boost::beast::http;

constexpr std::uint32_t kMaxHeaderBytes = 16 << 10;
constexpr std::uint32_t kMaxBodyBytes = 128 << 10;
constexpr int kSendBufferBytes = 64 << 10;  // What a stalled client holds in the kernel.
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kRequestTimeout = 5s;  // From its first byte.
constexpr Duration kWriteTimeout = 30s;   // For a whole response, or one text of a stream.
// Closing a socket with unread input sends a reset, which can discard the response at the client.
constexpr Duration kLingerTimeout = 2s;

constexpr std::string_view kCommonHeaders =
    "Cache-Control: no-store\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n"
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
    "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'\r\n";

HttpError describe_parse_error(const boost::beast::error_code& error) {
  if (error == http::error::header_limit) {
    return {431, fmt::format("the request header exceeds {} bytes", kMaxHeaderBytes)};
  }
  if (error == http::error::body_limit) {
    return {413, fmt::format("the request body exceeds {} bytes", kMaxBodyBytes)};
  }
  return {400, "the request is not valid HTTP: " + error.message()};
}

bool accepts_gzip(boost::beast::string_view encodings) {
  const http::ext_list codings(encodings);
  const auto gzip = std::find_if(codings.begin(), codings.end(), [](const auto& coding) {
    return boost::beast::iequals(coding.first, "gzip");
  });
  return gzip != codings.end() &&
         std::none_of(gzip->second.begin(), gzip->second.end(), [](const auto& parameter) {
           return boost::beast::iequals(parameter.first, "q") &&
                  parameter.second.find_first_not_of("0.") == parameter.second.npos;
         });
}

// RFC 9112, section 3.2.2: the authority of an absolute target replaces Host.
void parse_target(std::string target, HttpRequest& request) {
  for (const std::string scheme : {"http://", "https://"}) {
    if (!boost::beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    const std::size_t end = std::min(target.find_first_of("/?", scheme.size()), target.size());
    request.headers["host"] = target.substr(scheme.size(), end - scheme.size());
    target.erase(0, end);
    if (!target.starts_with('/')) target.insert(0, 1, '/');
  }
  const std::size_t query_offset = target.find('?');
  request.path = target.substr(0, query_offset);
  request.query = query_offset == target.npos ? "" : target.substr(query_offset + 1);
}

// A client whose host fails sends nothing, and its command must not go on.
void detect_dead_peer(int socket) {
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 5);
}

}  // namespace

// One request at a time: the next one is read when the response is written.
class HttpServer::Connection {
 public:
  Connection(HttpServer& server, HttpClientId id, FileDescriptor socket, const SocketAddress& peer)
      : server_(server),
        id_(id),
        socket_(std::move(socket)),
        local_address_(get_local_address(socket_.get())),
        peer_address_(peer),
        watch_(server.loop_, socket_.get(), EPOLLIN,
               [this](std::uint32_t events) {
                 if (!handle_events(events)) server_.remove_connection(id_);
               }),
        timer_(server.loop_, [this] { handle_timeout(); }) {
    await_request();
  }

  bool is_authenticated() const { return is_authenticated_; }
  void set_authenticated(bool is_authenticated) { is_authenticated_ = is_authenticated; }
  // What its replacement would cost an authenticated client: nothing, a response, or a request.
  int get_replacement_cost() const {
    if (!is_authenticated_) return 0;
    if (state_ == State::kWaiting || state_ == State::kStreaming) return 2;
    return state_ == State::kReading || state_ == State::kResponding ? 1 : 0;
  }
  TimePoint get_state_time() const { return state_time_; }

  void send_response(const HttpResponse& response) {
    const bool uses_gzip = accepts_gzip_ && response.gzip_body;
    const auto& body = uses_gzip ? response.gzip_body : response.body;
    const auto reason = http::obsolete_reason(http::int_to_status(response.status));
    enter_state(State::kResponding, kWriteTimeout);
    queue_output(fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n{}{}{}\r\n",
        response.status, std::string(reason), response.content_type, body->size(),
        keeps_alive_ ? "keep-alive" : "close", uses_gzip ? "Content-Encoding: gzip\r\n" : "",
        response.headers, kCommonHeaders));
    if (!omits_body_) output_.push_back(body);
  }

  void begin_stream() {
    enter_state(State::kStreaming, kWriteTimeout);
    // X-Accel-Buffering makes nginx forward each event at once.
    queue_output(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n"
                    "Connection: close\r\nX-Accel-Buffering: no\r\n{}\r\n",
                    kCommonHeaders));
  }

  void queue_output(std::string text) {
    output_.push_back(std::make_shared<const std::string>(std::move(text)));
    watch_.set_events(EPOLLOUT);
    timer_.set_timeout(kWriteTimeout);
  }

  void close_connection() { enter_state(State::kLingering, {}); }

 private:
  enum class State { kIdle, kReading, kWaiting, kResponding, kStreaming, kLingering };

  void enter_state(State state, Duration timeout) {
    state_ = state;
    state_time_ = server_.loop_.get_time();
    timer_.set_timeout(timeout);
  }

  void await_request() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    keeps_alive_ = accepts_gzip_ = omits_body_ = has_sent_continue_ = false;
    header_bytes_ = 0;
    enter_state(State::kIdle, kIdleTimeout);
    watch_.set_events(EPOLLIN);
    if (!input_.empty()) parse_input();
  }

  void handle_timeout() {
    if (state_ != State::kReading) return server_.remove_connection(id_);
    send_response(make_error_response(
        HttpError(408, fmt::format("the request is incomplete after {} s", kRequestTimeout / 1s))));
  }

  // These three return false when the connection is finished.
  bool handle_events(std::uint32_t events) {
    if ((events & EPOLLERR) != 0) return false;
    if (state_ == State::kWaiting) {
      if ((events & EPOLLHUP) != 0) return false;
      watch_.set_events(0);
      server_.callbacks_.on_input_ended(id_);
      return true;
    }
    return output_.empty() ? read_input() : write_output();
  }

  bool read_input() {
    std::array<char, 16384> buffer{};
    const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    if (state_ == State::kIdle || state_ == State::kReading) {
      input_.append(buffer.data(), count);
      parse_input();
    }
    return true;
  }

  bool write_output() {
    for (; !output_.empty(); output_.pop_front(), written_bytes_ = 0) {
      const auto text = std::string_view(*output_.front()).substr(written_bytes_);
      const ssize_t count = send(socket_.get(), text.data(), text.size(),
                                 MSG_NOSIGNAL | (output_.size() > 1 ? MSG_MORE : 0));
      if (count < 0) return errno == EAGAIN;
      written_bytes_ += count;
      if (std::cmp_less(count, text.size())) return true;
    }
    watch_.set_events(EPOLLIN);
    if (state_ == State::kStreaming) {
      timer_.set_deadline(kNever);
      server_.callbacks_.on_stream_drained(id_);
    } else if (state_ == State::kResponding && keeps_alive_) {
      await_request();
    } else if (state_ != State::kReading) {
      shutdown(socket_.get(), SHUT_WR);
      enter_state(State::kLingering, kLingerTimeout);
    }
    return true;
  }

  void parse_input() {
    if (state_ == State::kIdle) {
      input_.erase(0, input_.find_first_not_of("\r\n"));  // RFC 9112, section 2.2.
      if (input_.empty()) return;
      enter_state(State::kReading, kRequestTimeout);
    }
    boost::beast::error_code error;
    while (!error && !parser_->is_done() && !input_.empty()) {
      const bool is_header = !parser_->is_header_done();
      const std::size_t parsed_bytes = parser_->put(boost::asio::buffer(input_), error);
      input_.erase(0, parsed_bytes);
      // Beast's limit applies to each call.
      if (is_header) header_bytes_ += parsed_bytes;
      if (header_bytes_ > kMaxHeaderBytes) error = http::error::header_limit;
    }
    if (error == http::error::need_more) {
      if (input_.size() <= kMaxHeaderBytes) return;
      error = http::error::header_limit;  // Beast does not limit the header of a chunk.
    }
    if (error) return send_response(make_error_response(describe_parse_error(error)));
    if (parser_->is_done()) return dispatch_request();
    if (parser_->is_header_done()) answer_expectation();
  }

  // RFC 9110, section 10.1.1.
  void answer_expectation() {
    const auto& message = parser_->get();
    if (message.version() < 11 ||
        !boost::beast::iequals(message[http::field::expect], "100-continue") ||
        std::exchange(has_sent_continue_, true))
      return;
    output_.push_back(std::make_shared<const std::string>("HTTP/1.1 100 Continue\r\n\r\n"));
    watch_.set_events(EPOLLOUT);
  }

  void dispatch_request() {
    auto& message = parser_->get();
    HttpRequest request{.method = std::string(message.method_string()),
                        .body = std::move(message.body()),
                        .local_address = local_address_,
                        .peer_address = peer_address_};
    parse_target(std::string(message.target()), request);
    for (const auto& field : message) {
      std::string name(field.name_string());
      for (char& character : name) character = static_cast<char>(std::tolower(character));
      request.headers.try_emplace(name, std::string(field.value()));
    }
    keeps_alive_ = message.keep_alive();
    accepts_gzip_ = accepts_gzip(message[http::field::accept_encoding]);
    request.omits_response_body = omits_body_ = message.method() == http::verb::head;
    if (omits_body_) request.method = "GET";
    state_ = State::kWaiting;
    timer_.set_deadline(kNever);
    watch_.set_events(EPOLLRDHUP);
    server_.callbacks_.on_request(id_, request);
  }

  HttpServer& server_;
  HttpClientId id_;
  FileDescriptor socket_;
  SocketAddress local_address_;
  SocketAddress peer_address_;
  bool is_authenticated_ = false;  // By its latest request.
  State state_{};
  TimePoint state_time_;
  std::string input_;  // Not yet parsed.
  std::optional<http::request_parser<http::string_body>> parser_;
  std::size_t header_bytes_ = 0;  // Parsed so far.
  bool has_sent_continue_ = false;
  bool keeps_alive_ = false;
  bool accepts_gzip_ = false;
  bool omits_body_ = false;
  std::deque<std::shared_ptr<const std::string>> output_;
  std::size_t written_bytes_ = 0;  // Of the first output.
  Watch watch_;
  Timer timer_;
};

HttpServer::HttpServer(EventLoop& loop, FileDescriptor listening_socket, Callbacks callbacks)
    : loop_(loop),
      callbacks_(std::move(callbacks)),
      acceptor_(loop, std::move(listening_socket),
                std::bind_front(&HttpServer::add_connection, this)) {}

HttpServer::~HttpServer() = default;

void HttpServer::set_authenticated(HttpClientId id, bool is_authenticated) {
  if (connections_.contains(id)) connections_.at(id)->set_authenticated(is_authenticated);
}

void HttpServer::send_response(HttpClientId id, const HttpResponse& response) {
  if (connections_.contains(id)) connections_.at(id)->send_response(response);
}

void HttpServer::begin_stream(HttpClientId id) {
  if (connections_.contains(id)) connections_.at(id)->begin_stream();
}

void HttpServer::write_stream(HttpClientId id, std::string text) {
  if (connections_.contains(id)) connections_.at(id)->queue_output(std::move(text));
}

void HttpServer::close_connection(HttpClientId id) {
  if (connections_.contains(id)) connections_.at(id)->close_connection();
}

void HttpServer::add_connection(FileDescriptor socket, const SocketAddress& peer) {
  if (connections_.size() == kMaxConnectionCount) remove_connection(select_replaced_connection());
  detect_dead_peer(socket.get());
  set_socket_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
  const HttpClientId id{next_id_++};
  connections_[id] = std::make_unique<Connection>(*this, id, std::move(socket), peer);
}

// No connection is authenticated before its first request, so some of those must stay too.
HttpClientId HttpServer::select_replaced_connection() const {
  const auto is_anonymous = [](const auto& entry) { return !entry.second->is_authenticated(); };
  const bool prefers_anonymous =
      std::cmp_greater(std::ranges::count_if(connections_, is_anonymous), kMaxConnectionCount / 4);
  const auto get_rank = [&](const auto& entry) {
    return std::tuple(prefers_anonymous && !is_anonymous(entry),
                      entry.second->get_replacement_cost(), entry.second->get_state_time());
  };
  return std::ranges::min_element(connections_, {}, get_rank)->first;
}

void HttpServer::remove_connection(HttpClientId id) {
  connections_.erase(id);
  callbacks_.on_closed(id);
}

}  // namespace tfb
