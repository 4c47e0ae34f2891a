#include "net/dial_attempt.h"

namespace tfb {

DialAttempt::DialAttempt(EventLoop& loop, const Credentials& credentials,
                         const DialOptions& options, FileDescriptor socket,
                         ResultCallback on_result)
    : credentials_(credentials),
      socket_(std::move(socket)),
      on_result_(std::move(on_result)),
      hello_(create_hello(credentials, options.peer_name, options.create_greeting())),
      failure_timer_(loop, [this] {
        is_timed_out_ = connect_error_ == 0;
        finish_attempt(describe_failure());
      }) {
  // On a fast path the connection is already established or refused, which saves a wake-up.
  is_connected_ = send_fixed_message(socket_.get(), hello_);
  if (!is_connected_ && errno != EAGAIN) {
    // Not an exception: the first one in a static program takes 5 ms to sort the unwind tables, and
    // a refusal is what a follower sees when its leader has died.
    connect_error_ = errno;
    failure_timer_.set_timeout({});
    return;
  }
  watch_.emplace(loop, socket_.get(), is_connected_ ? EPOLLIN : EPOLLOUT,
                 [this](std::uint32_t) { handle_events(); });
  failure_timer_.set_timeout(options.handshake_timeout);
}

std::string DialAttempt::describe_failure() const {
  if (connect_error_ != 0) return std::generic_category().message(connect_error_);
  return is_connected_ ? "the handshake timed out" : "the connection timed out";
}

void DialAttempt::handle_events() {
  is_cancelled_ = is_obsolete_ && is_obsolete_();
  if (is_cancelled_) return finish_attempt("the attempt is obsolete");
  const auto fail_with_errno = [this] { finish_attempt(std::generic_category().message(errno)); };
  if (!is_connected_) {
    is_connected_ = send_fixed_message(socket_.get(), hello_);
    return is_connected_ ? watch_->set_events(EPOLLIN) : fail_with_errno();
  }
  if (!challenge_.receive_bytes(socket_.get())) return fail_with_errno();
  if (!challenge_.is_complete()) return;
  const HandshakeStatus status = check_challenge(credentials_, hello_, challenge_.message);
  if (status != HandshakeStatus::kAccepted) {
    return finish_attempt(std::string(describe_status(status)));
  }
  if (!send_fixed_message(socket_.get(), create_proof(credentials_, hello_, challenge_.message))) {
    return fail_with_errno();
  }
  finish_attempt({});
}

void DialAttempt::finish_attempt(const std::string& error) {
  watch_.reset();
  const ResultCallback on_result = std::move(on_result_);
  on_result(*this, error.empty() ? std::move(socket_) : FileDescriptor(), error);
}

}  // namespace tfb
