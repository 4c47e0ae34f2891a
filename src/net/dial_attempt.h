// One TCP connection and the dialing end of its handshake.
#pragma once

#include "net/dialer.h"
#include "net/fixed_message.h"
#include "net/handshake.h"

namespace tfb {

class DialAttempt {
 public:
  // Called once, from the event loop, with an open socket or an error. It may destroy the attempt.
  using ResultCallback =
      std::function<void(DialAttempt& attempt, FileDescriptor socket, const std::string& error)>;

  // `socket` is connecting.
  DialAttempt(EventLoop& loop, const Credentials& credentials, const DialOptions& options,
              FileDescriptor socket, ResultCallback on_result);

  // The attempt ends before it sends anything further once `is_obsolete` returns true.
  void set_cancellation(std::function<bool()> is_obsolete) {
    is_obsolete_ = std::move(is_obsolete);
  }

  bool is_cancelled() const { return is_cancelled_; }
  bool is_connected() const { return is_connected_; }
  bool is_timed_out() const { return is_timed_out_; }

 private:
  std::string describe_failure() const;
  void handle_events();
  void finish_attempt(const std::string& error);

  const Credentials& credentials_;
  FileDescriptor socket_;
  ResultCallback on_result_;
  Hello hello_;
  bool is_connected_ = false;  // The Hello is sent.
  bool is_timed_out_ = false;
  bool is_cancelled_ = false;
  std::function<bool()> is_obsolete_;
  int connect_error_ = 0;
  PartialMessage<Challenge> challenge_;
  std::optional<Watch> watch_;
  Timer failure_timer_;
};

}  // namespace tfb
