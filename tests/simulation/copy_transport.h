// The simulated transfers of saved frames between receivers.
#pragma once

#include "cluster_context.h"
#include "protocol/attempt.h"

namespace tfb::simulation {

class CopyTransport {
 public:
  CopyTransport(ClusterContext& context, Process& process,
                std::function<void(const Assembly&, FrameDigest)> handle_complete);

  // As in CopyFetcher.
  void begin_assembly(const Assembly& assembly);
  std::optional<AssemblyProgress> find_progress(AttemptId attempt) const;
  void cancel_assembly(AttemptId attempt);

  // Sends the frame that `hello` names, or closes the connection if `host` lacks it.
  static void serve_connection(const ReceiverHost& host, Socket& socket, ByteView hello);

 private:
  struct Fetch {
    Assembly assembly;
    Socket* socket = nullptr;
  };

  void dial_source(AttemptId attempt);

  ClusterContext& context_;
  Process& process_;
  std::function<void(const Assembly&, FrameDigest)> handle_complete_;
  std::map<AttemptId, Fetch> fetches_;
};

}  // namespace tfb::simulation
