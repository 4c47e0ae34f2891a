#include "operator/client/replica_channel.h"

#include "base/codec.h"

namespace tfb {

ReplicaChannel::ReplicaChannel(EventLoop& loop, const Credentials& credentials, DialOptions options)
    : loop_(loop), credentials_(credentials), options_(std::move(options)) {}

void ReplicaChannel::send_request(const OperatorRequest& request) {
  const bool is_dialing = is_waiting() && !connection_;
  if (!request_.empty()) connection_.reset();
  request_ = encode(request);
  reply_.reset();
  close_cause_.clear();
  if (connection_) {
    connection_->send_message(request_);
  } else if (!is_dialing) {
    dialer_.emplace(loop_, credentials_, options_,
                    [this](FileDescriptor socket) { adopt_socket(std::move(socket)); });
    dialer_->start_dialing();
  }
}

bool ReplicaChannel::is_waiting() const {
  return !request_.empty() && (connection_ || dialer_->get_last_error().empty());
}

std::optional<OperatorReply> ReplicaChannel::exchange_request(const OperatorRequest& request,
                                                              TimePoint deadline) {
  send_request(request);
  do {
    loop_.run_once(std::min(deadline, get_current_time() + kPollPeriod));
  } while (is_waiting() && get_current_time() < deadline);
  // The dialer retries by itself: it must not deliver a command that the caller has given up.
  if (!connection_) request_.clear();
  return take_reply();
}

std::string ReplicaChannel::get_error() const {
  if (!close_cause_.empty()) return close_cause_;
  return connection_ || dialer_->get_last_error().empty() ? "no reply" : dialer_->get_last_error();
}

void ReplicaChannel::adopt_socket(FileDescriptor socket) {
  connection_ = std::make_unique<MessageConnection>(
      loop_, std::move(socket), MessageLimits{kMaxOperatorReplyBytes, kMaxOperatorRequestBytes},
      [this](ByteView message) { return receive_reply(message); },
      [this](const std::string& cause) {
        close_cause_ = cause;
        request_.clear();
        connection_.reset();
      });
  if (!request_.empty()) connection_->send_message(request_);
}

bool ReplicaChannel::receive_reply(ByteView message) {
  if (request_.empty()) return false;
  request_.clear();
  reply_ = decode<OperatorReply>(message);
  return reply_.has_value();
}

}  // namespace tfb
