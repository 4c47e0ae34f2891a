// Sends the ledger's events to subscribers, each in order and once. One reader follows the end of
// the ledger for all of them. A subscriber that is behind its window reads its own pages, and none
// has a queue.
#pragma once

#include <deque>

#include "api/blocking_calls.h"
#include "api/event_page.h"
#include "api/http_server.h"

namespace tfb {

class EventStream {
 public:
  static constexpr std::size_t kMaxSubscriberCount = 256;

  EventStream(EventLoop& loop, HttpServer& server, std::string config_path);

  // Without `cursor`, the stream begins at the present. Throws HttpError if there are too many.
  // With `cursor` and `accepts_retry`, an empty stream with a `retry` field replaces status 503.
  void add_subscriber(HttpClientId id, std::optional<EventCursor> cursor, bool accepts_retry);
  void handle_drained_stream(HttpClientId id);
  // Returns false if `id` is no subscriber.
  bool remove_subscriber(HttpClientId id);

 private:
  using PageResult = std::variant<EventPage, HttpResponse>;  // Or the error.

  struct Subscriber {
    std::optional<EventCursor> cursor;
    bool accepts_retry = false;
    bool is_streaming = false;  // It has got the header of the response.
    bool awaits_page = false;   // Its own page is queued, or is being read.
    bool is_writing = false;
    TimePoint write_time;
  };

  void request_own_page(HttpClientId id);
  void read_own_pages();
  void deliver_own_page(HttpClientId id, const PageResult& result);
  void advance_subscriber(HttpClientId id);
  void write_text(HttpClientId id, std::string text);
  void read_shared_page();
  void extend_window(const PageResult& result);
  void send_heartbeats();
  void close_stream(HttpClientId id);

  EventLoop& loop_;
  HttpServer& server_;
  std::string config_path_;
  std::map<HttpClientId, Subscriber> subscribers_;
  std::deque<HttpClientId> queued_ids_;  // Subscribers whose own page is not being read yet.
  std::size_t page_job_count_ = 0;
  // The window has the events after `window_start_` records, up to `window_end_`.
  std::deque<EventMessage> window_;
  std::uint64_t window_start_ = 0;
  std::optional<EventCursor> window_end_;
  bool is_following_ = false;
  TimePoint shared_page_time_;  // Of the latest success.
  std::shared_ptr<OperatorApi> shared_reader_;
  Timer poll_timer_;
  Timer heartbeat_timer_;
  BlockingCalls shared_worker_;
  BlockingCalls page_workers_;
};

}  // namespace tfb
