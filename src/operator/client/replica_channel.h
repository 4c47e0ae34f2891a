// A client's connection to the operator service of one replica.
#pragma once

#include "net/dialer.h"
#include "net/message_connection.h"
#include "operator/client/requests.h"

namespace tfb {

inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }

// Connects on demand. `loop` and `credentials` outlive it.
class ReplicaChannel {
 public:
  ReplicaChannel(EventLoop& loop, const Credentials& credentials, DialOptions options);

  // Abandons the previous request, if it is unanswered.
  void send_request(const OperatorRequest& request);
  // True until the reply arrives or the connection fails.
  bool is_waiting() const;
  std::optional<OperatorReply> take_reply() { return std::exchange(reply_, std::nullopt); }
  // Sends the request and runs the loop. Returns nullopt on a failure and at the deadline.
  std::optional<OperatorReply> exchange_request(const OperatorRequest& request, TimePoint deadline);
  // Why the latest request has no reply. Requires a request.
  std::string get_error() const;
  void set_endpoint(const Endpoint& endpoint) { options_.endpoint = endpoint; }

  // A dialer reports failures only to polling, so run the loop at least this often.
  static constexpr Duration kPollPeriod = 5ms;

 private:
  void adopt_socket(FileDescriptor socket);
  bool receive_reply(ByteView message);

  EventLoop& loop_;
  const Credentials& credentials_;
  DialOptions options_;
  std::optional<Dialer> dialer_;  // Replaced after a failure, so that its error is always current.
  std::unique_ptr<MessageConnection> connection_;
  Bytes request_;  // Empty unless it is unanswered.
  std::optional<OperatorReply> reply_;
  std::string close_cause_;
};

}  // namespace tfb
