#pragma once

#include <list>

#include "copies/backup_store.h"
#include "copies/frame_stream.h"
#include "net/listener.h"
#include "shm/frame_store.h"

namespace tfb {

// Sends a frame from a slot or a backup to each receiver that names it in its greeting.
class CopyServer {
 public:
  // Called on the loop if a requested frame is in no backup, and in no slot with intact checksums.
  using DamageCallback = std::function<void(FrameKey key)>;

  // As Receiver::find_listed_backup.
  using BackupFinder = std::function<std::optional<AttemptKey>(FrameKey key)>;

  // Throws like Listener. The loop must not run after this object's destruction.
  CopyServer(EventLoop& loop, const Credentials& credentials, const Endpoint& endpoint,
             const FrameStore& slots, BackupStore& backups, DamageCallback on_damage,
             BackupFinder find_backup);

  // Replaces the listener; running transfers continue. Throws like Listener.
  void listen_on(const Endpoint& endpoint);
  std::uint16_t get_port() const { return listener_->get_port(); }

 private:
  void serve_peer(FileDescriptor socket, const Peer& peer);
  void verify_slot(FrameKey key) const;

  EventLoop& loop_;
  const Credentials& credentials_;
  const FrameStore& slots_;
  BackupStore& backups_;
  DamageCallback on_damage_;
  BackupFinder find_backup_;
  std::list<std::optional<SocketThread>> threads_;
  std::optional<Listener> listener_;
};

}  // namespace tfb
