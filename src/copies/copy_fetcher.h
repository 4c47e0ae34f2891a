#pragma once

#include <deque>

#include "copies/frame_stream.h"
#include "net/dialer.h"

namespace tfb {

// Builds the assemblies whose source is a receiver. Each retries until it completes or is
// cancelled, and those of one source take turns. The loop must not run after this object's
// destruction.
class CopyFetcher {
 public:
  // Called from the loop. `pieces` have the sender ids of the frame's run.
  using Callback =
      std::function<void(const Assembly& assembly, const std::vector<PieceLocation>& pieces)>;

  CopyFetcher(EventLoop& loop, const Credentials& credentials, std::string source_address,
              Callback on_complete);

  void begin_assembly(const Assembly& assembly, std::span<std::uint8_t> memory);
  // Returns nullopt for an unknown attempt.
  std::optional<AssemblyProgress> find_progress(AttemptId attempt) const;
  // On return, nothing writes to the memory any longer. Ignores an unknown attempt.
  void cancel_assembly(AttemptId attempt);

 private:
  struct Fetch {
    Assembly assembly;
    std::span<std::uint8_t> memory;
    std::atomic<std::uint64_t> received_bytes;
    std::optional<Dialer> dialer;
    std::optional<SocketThread> thread;
    bool has_turn = false;
  };
  struct Source {
    std::size_t turn_count = 0;
    std::deque<AttemptId> waiting_attempts;  // Also cancelled ones.
  };

  void end_turn(Fetch& fetch);
  void begin_turns(const std::string& address);
  void receive_copy(Fetch& fetch, int socket);
  void end_connection(AttemptId attempt, const std::optional<std::vector<PieceLocation>>& pieces);

  EventLoop& loop_;
  const Credentials& credentials_;
  const std::string source_address_;
  const Callback on_complete_;
  std::map<AttemptId, Fetch> fetches_;
  std::map<std::string, Source> sources_;  // By address. Each has a fetch with a turn.
};

}  // namespace tfb
