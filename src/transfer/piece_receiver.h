// The receiving side of the data plane: it connects to every sender and writes pieces into slots.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/transport_tuning.h"
#include "net/endpoint.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "protocol/attempt.h"

namespace tfb {

struct SenderAddress {
  std::string name;
  Endpoint endpoint;
};

struct PieceReceiverOptions {
  std::vector<SenderAddress> senders;  // Indexed by SenderId.
  std::string source_address;          // Empty: the kernel selects it.
  // The mean delay before a closed connection is dialed again while no frame needs it.
  Duration idle_redial_delay = kIdleDialGap;
  Duration keepalive_period = kKeepalivePeriod;  // Whole seconds.
  // The ingress link and the switch queue in front of it; 0 if unknown.
  double link_bytes_per_s = 0;
  std::uint64_t link_queue_bytes = 0;
  // Limit of the threads that receive large pieces. They start with the first large frame. The
  // default is kParallelFlowCount, and as many again for each further 100 Gb/s of the link.
  std::optional<std::size_t> max_thread_count;
};

enum class ConnectionEvent : std::uint8_t {
  kConnected,
  kClosed,       // A frame that needs the connection would dial at once, and probably succeed.
  kUnreachable,  // A dial or an attempt has failed since then. Also the initial state.
};

// Called from the event loop, never within a method of PieceReceiver. They may call its methods.
struct PieceReceiverCallbacks {
  std::function<void(SenderId sender_id, ConnectionEvent event)> on_connection_event;
  // Every piece is in the slot and verified. `pieces` is in the order of Assembly::senders.
  // get_progress reports the attempt as complete until cancel_assembly or the slot's next assembly.
  std::function<void(const Assembly& assembly, const std::vector<PieceLocation>& pieces)>
      on_assembly_complete;
  // Optional. The attempt's first piece is verified, and on_assembly_complete has not been called.
  std::function<void(AttemptId attempt)> on_first_piece;
  // Needed for test_paths. It follows the connection events of that test.
  std::function<void()> on_paths_tested{};
};

struct PieceReceiverCounters {
  std::uint64_t connected_sender_count = 0;
  std::uint64_t received_piece_count = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t discarded_piece_count = 0;  // Duplicates, and pieces of superseded attempts.
  std::uint64_t checksum_error_count = 0;
  std::uint64_t malformed_input_count = 0;
  std::uint64_t closed_connection_count = 0;
  std::uint64_t probe_count = 0;
  std::uint64_t grant_count = 0;
  bool requires_grants = false;
  std::uint64_t link_bytes_per_s = 0;  // Declared, or measured under grants; 0 if unknown.
};

// Used from the thread of `loop` only. The first six methods are those of ReceiverOutput.
class PieceReceiver {
 public:
  // `credentials` outlives this object.
  PieceReceiver(EventLoop& loop, const Credentials& credentials, PieceReceiverOptions options,
                PieceReceiverCallbacks callbacks);
  ~PieceReceiver();

  void connect_to_senders(ReceiverId receiver_id, Incarnation incarnation);
  // `slot` has at least assembly.frame_bytes bytes.
  void begin_assembly(const Assembly& assembly, std::span<std::uint8_t> slot);
  void set_log_position(LogPosition position);
  // Empty for an unknown attempt.
  AssemblyProgress get_progress(AttemptId attempt) const;
  void resume_assembly(AttemptId attempt);
  // Ignores an unknown attempt. No callback for the attempt follows.
  void cancel_assembly(AttemptId attempt);
  // Makes the connection to each of `senders`, or to all if that is empty, prove that it works. The
  // sender of one that does not becomes unreachable.
  void test_paths(const std::vector<SenderId>& senders);
  // Input can wait in the sockets for up to kOverdueDelay. Call this before each wait of the loop,
  // so that get_progress includes all input at `deadline`, and the poll shares that wake-up.
  void limit_poll_time(TimePoint deadline);

  PieceReceiverCounters get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
