#include "net/dialer.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <random>

#include "base/log.h"
#include "net/counters.h"
#include "net/dial_attempt.h"
#include "net/route.h"

namespace tfb {
namespace {

Duration add_jitter(Duration delay) {
  thread_local std::minstd_rand generator(std::random_device{}());
  return Duration(
      std::uniform_int_distribution(delay.count() / 2, delay.count() * 3 / 2)(generator));
}

}  // namespace

class Dialer::Implementation {
 public:
  Implementation(EventLoop& loop, const Credentials& credentials, DialOptions options,
                 SocketCallback on_connected)
      : loop_(loop),
        credentials_(credentials),
        options_(std::move(options)),
        on_connected_(std::move(on_connected)),
        route_(parse_numeric_route(options_.endpoint, options_.source_address)),
        needs_lookup_(!route_),
        timer_(loop, [this] { attempt_ ? handle_connect_timeout() : begin_attempt(); }),
        lookup_timer_(loop, [this] { repeat_lookup(); }) {}

  void start_dialing() {
    if (std::exchange(is_dialing_, true)) return;
    if (loop_.get_time() >= stable_time_) backoff_ = {};
    timer_.set_timeout(take_backoff());
  }

  void restart_dialing() {
    if (is_handshake_in_progress()) return;
    if (needs_lookup_) begin_lookup(false);
    dial_now();
  }

  void reschedule_dialing() {
    is_dialing_ = true;
    if (!attempt_) timer_.set_timeout(take_backoff());
  }

  void stop_dialing() {
    is_dialing_ = false;
    attempt_.reset();
    overdue_attempt_.reset();
    timer_.set_deadline(kNever);
  }

  void check_address() {
    if (needs_lookup_ && !lookup_callback_ &&
        options_.lookup_budget->try_acquire(loop_.get_time())) {
      begin_lookup(true);
    }
  }

  void dial_once(std::function<bool()> is_obsolete) {
    if (is_dialing_ || attempt_) return;
    is_obsolete_ = std::move(is_obsolete);
    timer_.set_timeout({});
  }

  bool set_endpoint(const Endpoint& endpoint) {
    if (endpoint == options_.endpoint) return false;
    options_.endpoint = endpoint;
    route_ = parse_numeric_route(endpoint, options_.source_address);
    needs_lookup_ = !route_;
    lookup_callback_.reset();
    cancel_lookup_timer();
    has_begun_lookup_ = false;
    return true;
  }

  bool is_dialing() const { return is_dialing_; }
  const std::string& get_last_error() const { return last_error_; }

 private:
  // The peer has answered, so it is only slow: another attempt would add to its load.
  bool is_handshake_in_progress() const {
    return (attempt_ && attempt_->is_connected()) ||
           (overdue_attempt_ && overdue_attempt_->is_connected());
  }

  Duration take_backoff() {
    const Duration growth = backoff_ / kBackoffDivisor;
    const Duration next = std::clamp(backoff_ + growth, options_.min_backoff, options_.max_backoff);
    return add_jitter(std::max(std::exchange(backoff_, next), options_.get_min_delay()));
  }

  void dial_now() {
    retire_attempt();
    is_dialing_ = true;
    backoff_ = options_.min_backoff;
    timer_.set_timeout({});
  }

  // The previous address stays in use meanwhile, so a DNS outage breaks nothing that worked.
  void begin_lookup(bool is_from_budget) {
    if (lookup_callback_) return;
    has_begun_lookup_ = true;
    lookup_callback_ = std::make_shared<RouteCallback>(
        std::bind_front(&Implementation::finish_lookup, this, is_from_budget));
    resolve_route(loop_, options_.endpoint, options_.source_address, lookup_callback_);
  }

  void finish_lookup(bool is_from_budget, const std::optional<Route>& route,
                     const std::string& error) {
    lookup_callback_.reset();
    if (!route) return record_error(error);
    const std::optional<Route> previous = std::exchange(route_, route);
    const Endpoint address = route->destination.get_endpoint();
    if (!previous || previous->destination.get_endpoint() != address) {
      if (is_from_budget) options_.lookup_budget->record_change();
      // An attempt to the previous address may be silent until its connect_timeout.
      if (!is_handshake_in_progress()) is_dialing_ ? dial_now() : retire_attempt();
    }
    const bool has_moved = connected_address_ && connected_address_->get_endpoint() != address;
    if (has_moved) dial_once(nullptr);
  }

  // Lookups have their own timer, because an attempt to an abandoned address can take seconds.
  void schedule_lookup() {
    if (std::exchange(is_lookup_scheduled_, true)) return;
    lookup_timer_.set_timeout(add_jitter(options_.lookup_budget->get_period()));
  }

  void cancel_lookup_timer() {
    is_lookup_scheduled_ = false;
    lookup_timer_.set_deadline(kNever);
  }

  void repeat_lookup() {
    is_lookup_scheduled_ = false;
    check_address();
    if (is_dialing_) schedule_lookup();
  }

  void tune_socket(int socket) const {
    // The dialer answers both packets of the listener, so its acknowledgements need none of their
    // own.
    set_socket_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
    options_.tune_socket(socket);
  }

  void begin_attempt() {
    if (is_dialing_) connected_address_.reset();
    if (needs_lookup_ && !has_begun_lookup_) begin_lookup(false);
    if (needs_lookup_ && is_dialing_) schedule_lookup();
    if (is_handshake_in_progress()) return timer_.set_timeout(take_backoff());
    if (!route_) return schedule_retry(/*is_timeout=*/true);
    try {
      attempt_ = std::make_unique<DialAttempt>(
          loop_, credentials_, options_,
          create_connecting_socket(route_->destination, route_->source,
                                   std::bind_front(&Implementation::tune_socket, this)),
          std::bind_front(&Implementation::finish_attempt, this));
      if (!is_dialing_) attempt_->set_cancellation(is_obsolete_);
      if (!attempt_->is_connected()) timer_.set_timeout(options_.connect_timeout);
    } catch (const std::system_error& error) {
      retry_after_error(error.what());
    }
  }

  void retire_attempt() {
    if (!overdue_attempt_) overdue_attempt_ = std::move(attempt_);
    attempt_.reset();
  }

  void handle_connect_timeout() {
    if (attempt_->is_connected()) return;
    retire_attempt();
    retry_after_error("the connection timed out", true);
  }

  void finish_attempt(const DialAttempt& attempt, FileDescriptor socket, const std::string& error) {
    if (!socket.is_open()) {
      if (&attempt == attempt_.get() && attempt.is_cancelled()) return schedule_retry(false);
      return &attempt == attempt_.get() ? retry_after_error(error, attempt.is_timed_out())
                                        : overdue_attempt_.reset();
    }
    stop_dialing();
    cancel_lookup_timer();
    connected_address_ = route_ ? std::optional(route_->destination) : std::nullopt;
    last_error_.clear();
    stable_time_ = loop_.get_time() + kMaxBackoff;
    on_connected_(std::move(socket));
  }

  void retry_after_error(const std::string& error, bool is_timeout = false) {
    ++get_network_counters().failed_dial_count;
    record_error(error);
    schedule_retry(is_timeout);
  }

  void schedule_retry(bool is_timeout) {
    if (!is_dialing_) return stop_dialing();  // The attempt was that of dial_once.
    attempt_.reset();
    if (options_.on_failure) options_.on_failure(is_timeout);
    const Duration delay = take_backoff();  // The backoff also grows for a stopped dialer.
    if (is_dialing_) timer_.set_timeout(delay);
  }

  void record_error(const std::string& error) {
    if (error == last_error_) return;
    last_error_ = error;
    log_warning("dial_failed", {{"peer", options_.peer_name},
                                {"address", format_endpoint(options_.endpoint)},
                                {"cause", error}});
  }

  EventLoop& loop_;
  const Credentials& credentials_;
  DialOptions options_;
  SocketCallback on_connected_;
  std::optional<Route> route_;
  std::optional<SocketAddress> connected_address_;  // Empty once the connection is redialed.
  bool needs_lookup_;
  bool is_dialing_ = false;
  bool has_begun_lookup_ = false;
  bool is_lookup_scheduled_ = false;
  std::shared_ptr<RouteCallback> lookup_callback_;  // Null unless a lookup is in progress.
  std::function<bool()> is_obsolete_;               // Of the latest dial_once.
  Duration backoff_{};
  TimePoint stable_time_;  // A connection that lasts until then resets the backoff.
  std::string last_error_;
  std::unique_ptr<DialAttempt> attempt_;
  std::unique_ptr<DialAttempt> overdue_attempt_;
  Timer timer_;  // The connect timeout while there is an attempt, otherwise the backoff.
  Timer lookup_timer_;
};

Dialer::Dialer(EventLoop& loop, const Credentials& credentials, DialOptions options,
               SocketCallback on_connected)
    : implementation_(std::make_unique<Implementation>(loop, credentials, std::move(options),
                                                       std::move(on_connected))) {}

Dialer::~Dialer() = default;

void Dialer::start_dialing() { implementation_->start_dialing(); }
void Dialer::restart_dialing() { implementation_->restart_dialing(); }
void Dialer::reschedule_dialing() { implementation_->reschedule_dialing(); }
void Dialer::stop_dialing() { implementation_->stop_dialing(); }
bool Dialer::is_dialing() const { return implementation_->is_dialing(); }
void Dialer::check_address() { implementation_->check_address(); }
void Dialer::dial_once(std::function<bool()> is_obsolete) {
  implementation_->dial_once(std::move(is_obsolete));
}
bool Dialer::set_endpoint(const Endpoint& endpoint) {
  return implementation_->set_endpoint(endpoint);
}
const std::string& Dialer::get_last_error() const { return implementation_->get_last_error(); }

}  // namespace tfb
