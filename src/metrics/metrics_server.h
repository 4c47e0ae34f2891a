// Serves GET /metrics over HTTP on an event loop, which it never blocks.
#pragma once

#include <list>

#include "net/acceptor.h"

namespace tfb {

class MetricsServer {
 public:
  static constexpr std::size_t kMaxClientCount = 16;  // One more replaces the oldest.
  static constexpr std::size_t kMaxRequestBytes = 8192;
  // A page is reused for this long, which bounds the time that clients take from the loop.
  static constexpr Duration kPageLifetime = 100ms;

  // Throws like Acceptor.
  MetricsServer(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key,
                std::function<std::string()> render_page, Duration request_timeout = 5s);
  ~MetricsServer();

  // With this, `prepare_page` precedes each page, which waits until complete_preparation.
  void set_preparation(std::function<void()> prepare_page) {
    prepare_page_ = std::move(prepare_page);
  }
  void complete_preparation();

  std::uint16_t get_port() const { return acceptor_.get_port(); }

 private:
  class Client;

  void add_client(FileDescriptor socket);
  void request_page();

  EventLoop& loop_;
  std::function<std::string()> render_page_;
  std::function<void()> prepare_page_ = [this] { complete_preparation(); };
  bool is_preparing_ = false;
  Duration request_timeout_;
  std::string page_;
  TimePoint page_expiry_time_;
  std::list<Client> clients_;  // Oldest first.
  Acceptor acceptor_;
};

}  // namespace tfb
