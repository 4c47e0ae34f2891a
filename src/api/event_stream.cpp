#include "api/event_stream.h"

#include "api/responses.h"

namespace tfb {
namespace {

constexpr Duration kPollPeriod = 200ms;
// A client can tell a quiet stream from a dead connection, and a proxy keeps it open.
constexpr Duration kHeartbeatPeriod = 2s;
constexpr std::size_t kMaxWindowEventCount = 2048;
constexpr std::size_t kPageThreadCount = 2;
constexpr unsigned kUnknownPositionStatus = 409;

std::variant<EventPage, HttpResponse> try_read_page(OperatorApi& api,
                                                    std::optional<EventCursor> cursor) {
  try {
    return read_event_page(api, cursor);
  } catch (const std::exception& error) {
    return make_error_response(error);
  }
}

}  // namespace

EventStream::EventStream(EventLoop& loop, HttpServer& server, std::string config_path)
    : loop_(loop),
      server_(server),
      config_path_(std::move(config_path)),
      poll_timer_(loop, [this] { read_shared_page(); }),
      shared_worker_(loop, 1),
      page_workers_(loop, kPageThreadCount) {}

void EventStream::add_subscriber(HttpClientId id, std::optional<EventCursor> cursor) {
  if (std::max(subscribers_.size(), own_page_count_) >= kMaxSubscriberCount) {
    throw make_limit_error(kMaxSubscriberCount, "event streams");
  }
  subscribers_[id] = {cursor};
  read_own_page(id);  // This also checks the cursor, before the status of the response is sent.
  if (!std::exchange(is_following_, true)) read_shared_page();
}

void EventStream::handle_drained_stream(HttpClientId id) {
  subscribers_.at(id).is_busy = false;
  advance_subscriber(id);
}

void EventStream::read_own_page(HttpClientId id) {
  subscribers_.at(id).is_busy = true;
  ++own_page_count_;
  page_workers_.run_job(
      [config_path = config_path_, cursor = subscribers_.at(id).cursor] {
        OperatorApi api({config_path});
        return try_read_page(api, cursor);
      },
      [this, id](const PageResult& result) {
        --own_page_count_;
        if (subscribers_.contains(id)) deliver_own_page(id, result);
      });
}

void EventStream::deliver_own_page(HttpClientId id, const PageResult& result) {
  Subscriber& subscriber = subscribers_.at(id);
  if (const auto* error = std::get_if<HttpResponse>(&result)) {
    // A client that resumes a closed stream gets the error, if it lasts.
    if (subscriber.is_streaming) return server_.close_connection(id);
    subscribers_.erase(id);
    return server_.send_response(id, *error);
  }
  const auto& page = std::get<EventPage>(result);
  std::string text;
  if (!std::exchange(subscriber.is_streaming, true)) {
    server_.begin_stream(id);
    text = format_position(subscriber.cursor.value_or(page.end));
  }
  for (const EventMessage& message : page.messages) text += message.text;
  subscriber.cursor = page.end;
  if (text.empty()) {
    subscriber.is_busy = false;  // It advances after the next shared page.
  } else {
    write_text(id, std::move(text));
  }
}

void EventStream::advance_subscriber(HttpClientId id) {
  Subscriber& subscriber = subscribers_.at(id);
  if (subscriber.is_busy) return;
  const std::uint64_t record_count = subscriber.cursor->record_count;
  std::string text;
  if (window_end_ && record_count >= window_start_ && record_count < window_end_->record_count) {
    for (const EventMessage& message : window_) {
      if (message.cursor.record_count > record_count) text += message.text;
    }
    subscriber.cursor = window_end_;
  }
  if (text.empty() && loop_.get_time() >= subscriber.write_time + kHeartbeatPeriod) text = ":\n\n";
  if (!text.empty()) return write_text(id, std::move(text));
  if (window_end_ && record_count < window_start_) read_own_page(id);
}

void EventStream::write_text(HttpClientId id, std::string text) {
  subscribers_.at(id).is_busy = true;
  subscribers_.at(id).write_time = loop_.get_time();
  server_.write_stream(id, std::move(text));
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
      [api = shared_reader_, cursor = window_end_] { return try_read_page(*api, cursor); },
      [this](const PageResult& result) {
        extend_window(result);
        for (const auto& [id, subscriber] : subscribers_) advance_subscriber(id);
        poll_timer_.set_timeout(kPollPeriod);
      });
}

void EventStream::extend_window(const PageResult& result) {
  if (const auto* error = std::get_if<HttpResponse>(&result)) {
    shared_reader_.reset();  // The next one reads the cluster file again.
    if (error->status != kUnknownPositionStatus) return;
    // Each client resumes from its own last event, which may still be in the ledger.
    window_end_.reset();
    for (auto& [id, subscriber] : subscribers_) {
      subscriber.is_busy = true;
      server_.close_connection(id);
    }
    return;
  }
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
