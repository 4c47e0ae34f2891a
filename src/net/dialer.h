// Connects to one node and completes the handshake, retrying until it succeeds.
#pragma once

#include "base/transport_tuning.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "net/lookup_budget.h"
#include "net/socket.h"

namespace tfb {

struct DialOptions {
  Endpoint endpoint;           // A host name is resolved on another thread, again after failures.
  std::string peer_name;       // The handshake fails if another node answers. Empty: any node.
  std::string source_address;  // Empty: the kernel selects it.
  // For the listener, once per attempt; at most kMaxGreetingBytes.
  std::function<Bytes()> create_greeting = [] { return Bytes(); };
  SocketTuner tune_socket = tune_control_socket;
  // After this long without an answer to its SYN, an attempt has failed. One such attempt stays
  // open for a late answer, so that a path with a longer round trip still connects.
  Duration connect_timeout = kSynTimeout / kBackoffDivisor;
  Duration handshake_timeout = kHandshakeTimeout;  // For the whole attempt.
  // The delay after a failure grows between these bounds, and is jittered by 50%.
  Duration min_backoff = kOverdueDelay;
  Duration max_backoff = kMaxBackoff;
  // The least delay before the next attempt, also jittered. Only restart_dialing ignores it.
  std::function<Duration()> get_min_delay = [] { return Duration(); };
  // Called when an attempt has failed, before the next one is scheduled. It may stop the dialer.
  // An attempt that is due while the host has no address counts as timed out: one may yet follow.
  std::function<void(bool is_timeout)> on_failure{};
  // For repeated lookups while the dialer fails. Dialers of one event loop may share it.
  std::shared_ptr<LookupBudget> lookup_budget = std::make_shared<LookupBudget>();
};

class Dialer {
 public:
  // The socket is non-blocking and unwatched, and no byte after the handshake has been read.
  using SocketCallback = std::function<void(FileDescriptor socket)>;

  // Idle until start_dialing. `credentials` outlives the dialer.
  Dialer(EventLoop& loop, const Credentials& credentials, DialOptions options,
         SocketCallback on_connected);
  ~Dialer();

  // Leads to one on_connected, never within this call. Call it again when that connection ends:
  // if it was short-lived, the backoff applies. It does nothing while the dialer is dialing.
  void start_dialing();
  // Dials now, looks up a host name and resets the backoff, unless a handshake is in progress.
  void restart_dialing();
  // Dials after the current backoff, whatever was planned, unless an attempt is in progress.
  void reschedule_dialing();
  void stop_dialing();
  bool is_dialing() const;
  // For a connection that seems dead: looks up a host name, if the budget allows. If its address
  // has changed, dial_once follows.
  void check_address();
  // One attempt follows, whose success calls on_connected. It does
  // nothing while an attempt is in progress or planned. The attempt ends silently, before the
  // listener accepts it, once `is_obsolete` returns true.
  void dial_once(std::function<bool()> is_obsolete);
  // Takes effect with the next attempt. Returns true if `endpoint` is another one.
  bool set_endpoint(const Endpoint& endpoint);
  // Why the latest attempt failed; empty if none has since the last success.
  const std::string& get_last_error() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
