#include "api/http_server.h"

#include <fmt/core.h>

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

}  // namespace

// One request at a time: the next one is read when the response is written.
class HttpServer::Connection {
 public:
  Connection(HttpServer& server, HttpClientId id, FileDescriptor socket, std::string peer_host)
      : server_(server),
        id_(id),
        socket_(std::move(socket)),
        peer_host_(std::move(peer_host)),
        watch_(server.loop_, socket_.get(), EPOLLIN,
               [this](std::uint32_t events) {
                 if (!handle_events(events)) server_.remove_connection(id_);
               }),
        timer_(server.loop_, [this] { handle_timeout(); }) {
    await_request();
  }

  // The owners of waiting requests and of streams limit their number.
  bool is_replaceable() const { return state_ != State::kWaiting && state_ != State::kStreaming; }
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
    keeps_alive_ = accepts_gzip_ = omits_body_ = false;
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
    if ((events & EPOLLERR) != 0 || state_ == State::kWaiting) return false;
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
    } else {
      shutdown(socket_.get(), SHUT_WR);
      enter_state(State::kLingering, kLingerTimeout);
    }
    return true;
  }

  void parse_input() {
    if (state_ == State::kIdle) enter_state(State::kReading, kRequestTimeout);
    boost::beast::error_code error;
    while (!error && !parser_->is_done() && !input_.empty()) {
      input_.erase(0, parser_->put(boost::asio::buffer(input_), error));
    }
    if (error == http::error::need_more) {
      if (input_.size() <= kMaxHeaderBytes) return;
      error = http::error::header_limit;  // Beast does not limit the header of a chunk.
    }
    if (error) return send_response(make_error_response(describe_parse_error(error)));
    if (parser_->is_done()) dispatch_request();
  }

  void dispatch_request() {
    auto& message = parser_->get();
    const std::string target(message.target());
    const std::size_t query_offset = target.find('?');
    HttpRequest request{.method = std::string(message.method_string()),
                        .path = target.substr(0, query_offset),
                        .query = query_offset == target.npos ? "" : target.substr(query_offset + 1),
                        .body = std::move(message.body()),
                        .peer_host = peer_host_};
    for (const auto& field : message) {
      std::string name(field.name_string());
      for (char& character : name) character = static_cast<char>(std::tolower(character));
      request.headers.try_emplace(name, std::string(field.value()));
    }
    keeps_alive_ = message.keep_alive();
    accepts_gzip_ = http::token_list(message[http::field::accept_encoding]).exists("gzip");
    omits_body_ = message.method() == http::verb::head;
    if (omits_body_) request.method = "GET";
    state_ = State::kWaiting;
    timer_.set_deadline(kNever);
    watch_.set_events(0);
    server_.callbacks_.on_request(id_, request);
  }

  HttpServer& server_;
  HttpClientId id_;
  FileDescriptor socket_;
  std::string peer_host_;
  State state_{};
  TimePoint state_time_;
  std::string input_;  // Not yet parsed.
  std::optional<http::request_parser<http::string_body>> parser_;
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
  if (connections_.size() == kMaxConnectionCount) {
    const auto get_rank = [](const auto& entry) {
      return std::pair(!entry.second->is_replaceable(), entry.second->get_state_time());
    };
    remove_connection(std::ranges::min_element(connections_, {}, get_rank)->first);
  }
  set_socket_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
  const HttpClientId id{next_id_++};
  connections_[id] =
      std::make_unique<Connection>(*this, id, std::move(socket), peer.get_endpoint().host);
}

void HttpServer::remove_connection(HttpClientId id) {
  connections_.erase(id);
  callbacks_.on_closed(id);
}

}  // namespace tfb
