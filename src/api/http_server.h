// An HTTP/1.1 server on an event loop. It never blocks, and bounds its connections and requests.
#pragma once

#include <map>
#include <string>

#include "net/acceptor.h"

namespace tfb {

struct HttpRequest {
  // `name` is in lower case. Returns an empty string if the header is absent.
  std::string get_header(const std::string& name) const {
    const auto header = headers.find(name);
    return header == headers.end() ? "" : header->second;
  }

  std::string method;
  std::string path;
  std::string query;  // Still percent-encoded.
  std::map<std::string, std::string> headers;
  std::string body;
  bool omits_response_body = false;  // Its method was HEAD, and is reported as GET.
  SocketAddress local_address;
  SocketAddress peer_address;
};

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type = "application/json";
  // Shared by the connections that get the same response.
  std::shared_ptr<const std::string> body;
  std::shared_ptr<const std::string> gzip_body;  // Optional; for the clients that accept it.
  std::string headers;                           // Lines that end in CRLF.
};

// A request is refused with `status`.
class HttpError : public std::runtime_error {
 public:
  HttpError(unsigned error_status, const std::string& message, std::string extra_headers = {})
      : std::runtime_error(message), status(error_status), headers(std::move(extra_headers)) {}

  unsigned status;
  std::string headers;
};

enum class HttpClientId : std::uint64_t {};

// No method calls a callback, and each ignores a connection that has closed.
class HttpServer {
 public:
  static constexpr std::size_t kMaxConnectionCount = 1024;

  struct Callbacks {
    // Answer with send_response or begin_stream, now or later.
    std::function<void(HttpClientId, const HttpRequest&)> on_request;
    // A stream has written all of its text.
    std::function<void(HttpClientId)> on_stream_drained;
    // The client has closed the connection, or its own direction, before the response.
    std::function<void(HttpClientId)> on_input_ended;
    std::function<void(HttpClientId)> on_closed;
  };

  HttpServer(EventLoop& loop, FileDescriptor listening_socket, Callbacks callbacks);
  ~HttpServer();

  // Only such a connection is kept at kMaxConnectionCount while it waits or streams. The caller
  // limits their number.
  void set_authenticated(HttpClientId id, bool is_authenticated);
  void send_response(HttpClientId id, const HttpResponse& response);
  // Begins a response of server-sent events, which lasts until the connection closes.
  void begin_stream(HttpClientId id);
  // Call it only once for each on_stream_drained, which bounds the output of a stalled client.
  void write_stream(HttpClientId id, std::string text);
  void close_connection(HttpClientId id);

 private:
  class Connection;

  void add_connection(FileDescriptor socket, const SocketAddress& peer);
  HttpClientId select_replaced_connection() const;
  void remove_connection(HttpClientId id);

  EventLoop& loop_;
  Callbacks callbacks_;
  std::map<HttpClientId, std::unique_ptr<Connection>> connections_;
  std::uint64_t next_id_ = 0;
  Acceptor acceptor_;
};

}  // namespace tfb
