#include "api/event_stream.h"

#include "api/responses.h"

namespace tfb {
namespace {

constexpr Duration kPollPeriod = 200ms;
// A client can tell a quiet stream from a dead connection, and a proxy keeps it open.
constexpr Duration kHeartbeatPeriod = 2s;
constexpr std::size_t kMaxWindowEventCount = 2048;
constexpr std::size_t kPageThreadCount = 2;
constexpr std::size_t kMaxJobPageCount = 32;
// Longer than a failover. A silent stream would say that nothing happens.
constexpr Duration kMaxOutageDuration = 3s;
constexpr unsigned kUnknownPositionStatus = 409;
constexpr unsigned kUnavailableStatus = 503;

using Cursors = std::vector<std::optional<EventCursor>>;

// An EventSource reconnects after the end of a stream, but never after a status other than 200.
HttpResponse make_retry_response() {
  return {.content_type = "text/event-stream",
          .body = std::make_shared<std::string>("retry: 1000\n\n")};
}

// Returns a page or an error for each cursor.
std::vector<std::variant<EventPage, HttpResponse>> try_read_pages(OperatorApi& api,
                                                                  const Cursors& cursors) {
  std::vector<std::variant<EventPage, HttpResponse>> results;
  std::optional<EventPageReader> reader;
  for (const std::optional<EventCursor>& cursor : cursors) {
    try {
      if (!reader) reader.emplace(api);
      results.emplace_back(reader->read_page(cursor));
    } catch (const std::exception& error) {
      results.resize(reader ? results.size() + 1 : cursors.size(), make_error_response(error));
      if (!reader) break;
    }
  }
  return results;
}

}  // namespace

EventStream::EventStream(EventLoop& loop, HttpServer& server, std::string config_path)
    : loop_(loop),
      server_(server),
      config_path_(std::move(config_path)),
      poll_timer_(loop, [this] { read_shared_page(); }),
      heartbeat_timer_(loop, [this] { send_heartbeats(); }),
      shared_worker_(loop, 1),
      page_workers_(loop, kPageThreadCount) {}

void EventStream::add_subscriber(HttpClientId id, std::optional<EventCursor> cursor,
                                 bool accepts_retry) {
  if (subscribers_.size() >= kMaxSubscriberCount) {
    throw make_limit_error(kMaxSubscriberCount, "event streams");
  }
  subscribers_[id] = {.cursor = cursor, .accepts_retry = accepts_retry};
  request_own_page(id);  // This also checks the cursor, before the status of the response is sent.
  if (std::exchange(is_following_, true)) return;
  shared_page_time_ = loop_.get_time();
  read_shared_page();
  send_heartbeats();
}

bool EventStream::remove_subscriber(HttpClientId id) {
  std::erase(queued_ids_, id);
  return subscribers_.erase(id) > 0;
}

void EventStream::handle_drained_stream(HttpClientId id) {
  if (!subscribers_.contains(id)) return;
  subscribers_.at(id).is_writing = false;
  advance_subscriber(id);
}

void EventStream::request_own_page(HttpClientId id) {
  subscribers_.at(id).awaits_page = true;
  queued_ids_.push_back(id);
  read_own_pages();
}

// A job waits for each silent replica, so it serves many subscribers.
void EventStream::read_own_pages() {
  if (queued_ids_.empty() || page_job_count_ == kPageThreadCount) return;
  Cursors cursors;
  std::map<HttpClientId, std::size_t> cursor_indexes;
  for (; !queued_ids_.empty() && cursors.size() < kMaxJobPageCount; queued_ids_.pop_front()) {
    const std::optional<EventCursor>& cursor = subscribers_.at(queued_ids_.front()).cursor;
    const std::size_t index = std::ranges::find(cursors, cursor) - cursors.begin();
    if (index == cursors.size()) cursors.push_back(cursor);
    cursor_indexes[queued_ids_.front()] = index;
  }
  ++page_job_count_;
  page_workers_.run_job(
      [config_path = config_path_, cursors] {
        OperatorApi api({config_path});
        return try_read_pages(api, cursors);
      },
      [this, cursor_indexes](const std::vector<PageResult>& results) {
        for (const auto& [id, index] : cursor_indexes) {
          if (subscribers_.contains(id)) deliver_own_page(id, results[index]);
        }
        --page_job_count_;
        read_own_pages();
      });
}

void EventStream::deliver_own_page(HttpClientId id, const PageResult& result) {
  Subscriber& subscriber = subscribers_.at(id);
  if (const auto* error = std::get_if<HttpResponse>(&result)) {
    // A client that resumes a closed stream gets the error, if it lasts.
    if (subscriber.is_streaming) return close_stream(id);
    // Without a cursor, a client would take the stream for open, and miss events.
    const bool requests_retry =
        error->status == kUnavailableStatus && subscriber.accepts_retry && subscriber.cursor;
    subscribers_.erase(id);
    return server_.send_response(id, requests_retry ? make_retry_response() : *error);
  }
  const auto& page = std::get<EventPage>(result);
  std::string text;
  if (!std::exchange(subscriber.is_streaming, true)) {
    server_.begin_stream(id);
    text = format_position(subscriber.cursor.value_or(page.end));
  }
  for (const EventMessage& message : page.messages) text += message.text;
  subscriber.cursor = page.end;
  subscriber.awaits_page = false;
  // Otherwise it advances after the next shared page.
  if (!text.empty()) write_text(id, std::move(text));
}

void EventStream::advance_subscriber(HttpClientId id) {
  Subscriber& subscriber = subscribers_.at(id);
  if (subscriber.awaits_page || subscriber.is_writing) return;
  const std::uint64_t record_count = subscriber.cursor->record_count;
  std::string text;
  if (window_end_ && record_count >= window_start_ && record_count < window_end_->record_count) {
    for (const EventMessage& message : window_) {
      if (message.cursor.record_count > record_count) text += message.text;
    }
    subscriber.cursor = window_end_;
  }
  if (!text.empty()) return write_text(id, std::move(text));
  if (window_end_ && record_count < window_start_) request_own_page(id);
}

void EventStream::write_text(HttpClientId id, std::string text) {
  subscribers_.at(id).is_writing = true;
  subscribers_.at(id).write_time = loop_.get_time();
  server_.write_stream(id, std::move(text));
}

// They do not depend on the reading of pages, which can take seconds.
void EventStream::send_heartbeats() {
  for (const auto& [id, subscriber] : subscribers_) {
    if (subscriber.is_streaming && !subscriber.is_writing &&
        loop_.get_time() >= subscriber.write_time + kHeartbeatPeriod)
      write_text(id, ":\n\n");
  }
  if (is_following_) heartbeat_timer_.set_timeout(kPollPeriod);
}

void EventStream::close_stream(HttpClientId id) {
  remove_subscriber(id);
  server_.close_connection(id);
}

void EventStream::read_shared_page() {
  if (subscribers_.empty()) {
    is_following_ = false;
    window_end_.reset();
    shared_reader_.reset();
    return;
  }
  if (!shared_reader_) shared_reader_ = std::make_shared<OperatorApi>(CallContext{config_path_});
  shared_worker_.run_job(
      [api = shared_reader_, cursor = window_end_] {
        return std::move(try_read_pages(*api, {cursor}).front());
      },
      [this](const PageResult& result) {
        extend_window(result);
        for (const auto& [id, subscriber] : subscribers_) advance_subscriber(id);
        poll_timer_.set_timeout(kPollPeriod);
      });
}

void EventStream::extend_window(const PageResult& result) {
  if (const auto* error = std::get_if<HttpResponse>(&result)) {
    shared_reader_.reset();  // The next one reads the cluster file again.
    if (error->status != kUnknownPositionStatus &&
        loop_.get_time() < shared_page_time_ + kMaxOutageDuration)
      return;
    // Each client resumes from its own last event, which may still be in the ledger, and perhaps
    // at another server. One that has no response yet gets the result of its own page.
    window_end_.reset();
    for (const auto& [id, subscriber] : std::map(subscribers_)) {
      if (subscriber.is_streaming) close_stream(id);
    }
    return;
  }
  shared_page_time_ = loop_.get_time();
  const auto& page = std::get<EventPage>(result);
  if (!window_end_) {
    window_.clear();
    window_start_ = page.end.record_count;
  }
  window_.insert(window_.end(), page.messages.begin(), page.messages.end());
  for (; window_.size() > kMaxWindowEventCount; window_.pop_front()) {
    window_start_ = window_.front().cursor.record_count;
  }
  window_end_ = page.end;
}

}  // namespace tfb
