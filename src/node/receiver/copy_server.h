#pragma once

#include <list>

#include "net/listener.h"
#include "node/receiver/backup_store.h"
#include "node/receiver/frame_stream.h"
#include "shm/frame_store.h"

namespace tfb {

// Sends a frame from a slot or a backup to each receiver that names it in its greeting.
class CopyServer {
 public:
  // Throws like Listener. The loop must not run after this object's destruction.
  CopyServer(EventLoop& loop, const Credentials& credentials, const Endpoint& endpoint,
             const FrameStore& slots, BackupStore& backups);

  std::uint16_t get_port() const { return listener_.get_port(); }

 private:
  void serve_peer(FileDescriptor socket, const Peer& peer);

  EventLoop& loop_;
  const FrameStore& slots_;
  BackupStore& backups_;
  std::list<std::optional<SocketThread>> threads_;
  Listener listener_;
};

}  // namespace tfb
