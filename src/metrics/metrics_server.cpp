#include "metrics/metrics_server.h"

#include <fmt/format.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <utility>

namespace tfb {
namespace {

namespace http = boost::beast::http;

std::string format_response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

}  // namespace

// One request and its response.
class MetricsServer::Client {
 public:
  Client(MetricsServer& server, FileDescriptor socket)
      : server_(server),
        socket_(std::move(socket)),
        watch_(server.loop_, socket_.get(), EPOLLIN,
               [this](std::uint32_t) {
                 // While it awaits the page, only an error of the socket is an event.
                 if (awaits_page_ || !(response_.empty() ? read_request() : write_response()))
                   remove_client();
               }),
        timeout_timer_(server.loop_, [this] { remove_client(); }) {
    timeout_timer_.set_timeout(server.request_timeout_);
  }

  void offer_page() {
    if (!std::exchange(awaits_page_, false)) return;
    response_ = format_response("200 OK", server_.page_);
    watch_.set_events(EPOLLOUT);
  }

 private:
  // Both return false when the connection is finished.
  bool read_request() {
    std::array<char, kMaxRequestBytes> buffer{};
    const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    request_bytes_ += count;
    unparsed_input_.append(buffer.data(), count);
    boost::beast::error_code error;
    unparsed_input_.erase(0, parser_.put(boost::asio::buffer(unparsed_input_), error));
    if (!error && parser_.is_header_done()) {
      const auto target = parser_.get().target();
      const bool is_found = parser_.get().method() == http::verb::get &&
                            target.substr(0, target.find('?')) == "/metrics";
      if (is_found) {
        awaits_page_ = true;
        watch_.set_events(0);
        server_.request_page();
      } else {
        response_ = format_response("404 Not Found", "Expected GET /metrics\n");
      }
    } else if (error != http::error::need_more || request_bytes_ >= kMaxRequestBytes) {
      response_ = format_response("400 Bad Request", "The request is malformed or too long\n");
    }
    return response_.empty() || write_response();
  }

  bool write_response() {
    const ssize_t count = send(socket_.get(), response_.data(), response_.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    response_.erase(0, std::max<ssize_t>(count, 0));
    watch_.set_events(EPOLLOUT);
    return !response_.empty();
  }

  void remove_client() {
    server_.clients_.remove_if([this](const Client& client) { return &client == this; });
  }

  MetricsServer& server_;
  FileDescriptor socket_;
  http::request_parser<http::empty_body> parser_;
  std::size_t request_bytes_ = 0;
  std::string unparsed_input_;
  bool awaits_page_ = false;
  std::string response_;  // The part that is not written yet.
  Watch watch_;
  Timer timeout_timer_;
};

MetricsServer::MetricsServer(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key,
                             std::function<std::string()> render_page, Duration request_timeout)
    : loop_(loop),
      render_page_(std::move(render_page)),
      request_timeout_(request_timeout),
      acceptor_(
          loop, endpoint, has_cluster_key, {},
          [this](FileDescriptor socket, const SocketAddress&) { add_client(std::move(socket)); }) {}

MetricsServer::~MetricsServer() = default;

void MetricsServer::add_client(FileDescriptor socket) {
  if (clients_.size() == kMaxClientCount) clients_.pop_front();
  clients_.emplace_back(*this, std::move(socket));
}

void MetricsServer::request_page() {
  if (loop_.get_time() < page_expiry_time_) {
    for (Client& client : clients_) client.offer_page();
  } else if (!std::exchange(is_preparing_, true)) {
    prepare_page_();
  }
}

void MetricsServer::complete_preparation() {
  is_preparing_ = false;
  page_ = render_page_();
  page_expiry_time_ = loop_.get_time() + kPageLifetime;
  for (Client& client : clients_) client.offer_page();
}

}  // namespace tfb
