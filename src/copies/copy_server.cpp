#include "copies/copy_server.h"

#include "base/codec.h"
#include "base/frame_header.h"
#include "base/log.h"
#include "protocol/frame_digest.h"
#include "recording/format.h"

namespace tfb {
namespace {

// Of the transfers from slots. A receiver that is refused dials again.
constexpr std::size_t kMaxConnectionCount = 16;
// After a retirement, every receiver may fetch from this one at once.
constexpr std::size_t kMaxCopyHandshakeCount = 256;

}  // namespace

CopyServer::CopyServer(EventLoop& loop, const Credentials& credentials, const Endpoint& endpoint,
                       const FrameStore& slots, BackupStore& backups, DamageCallback on_damage,
                       BackupFinder find_backup)
    : loop_(loop),
      credentials_(credentials),
      slots_(slots),
      backups_(backups),
      on_damage_(std::move(on_damage)),
      find_backup_(std::move(find_backup)) {
  listen_on(endpoint);
}

void CopyServer::listen_on(const Endpoint& endpoint) {
  listener_.emplace(
      loop_, credentials_,
      ListenOptions{.endpoint = endpoint, .max_handshake_count = kMaxCopyHandshakeCount},
      std::bind_front(&CopyServer::serve_peer, this));
}

// A slot may be reused during the transfer. The peer then finds a wrong checksum.
void CopyServer::serve_peer(FileDescriptor socket, const Peer& peer) {
  const auto request = decode<CopyRequest>(peer.greeting);
  if (peer.role != PeerRole::kReceiver || !request ||
      (request->copy_token != 0 && request->copy_token != backups_.get_copy_token())) {
    return;
  }
  const FrameKey key = request->key;
  const auto backup = find_backup_(key);
  auto pieces = slots_.find_frame(key);
  const bool has_other_content =
      pieces &&
      !matches_digest(compute_frame_digest(key, make_piece_table(*pieces)), request->frame_digest);
  // A disk that counts as blocked may only be slow.
  if (backup && (!pieces || has_other_content || backups_.is_readable(backup->attempt))) {
    return backups_.send_backup(*backup, std::move(socket));
  }
  if (!pieces) return on_damage_(key);
  if (has_other_content || threads_.size() == kMaxConnectionCount) return;
  const auto thread = threads_.emplace(threads_.end());
  auto send_slot = [this, thread, key, pieces = std::move(*pieces),
                    peer_name = peer.name](int descriptor) {
    try {
      send_frame(descriptor, {key.run_id, key.frame_id, pieces});
    } catch (const std::runtime_error& error) {
      log_warning("copy_not_sent", {{"peer", peer_name}, {"cause", error.what()}});
    }
    const bool has_mismatch = find_corrupt_piece(pieces) != nullptr;
    loop_.get_task_queue()->post_task([this, thread, key, has_mismatch] {
      threads_.erase(thread);
      if (has_mismatch) verify_slot(key);
    });
  };
  try {
    thread->emplace(std::move(socket), std::move(send_slot));
  } catch (const std::system_error& error) {  // The thread cannot start. The peer dials again.
    threads_.erase(thread);
    log_warning("copy_not_sent", {{"peer", peer.name}, {"cause", error.what()}});
  }
}

// Runs on the loop, where a mismatch cannot come from the slot's reuse.
void CopyServer::verify_slot(FrameKey key) const {
  const auto pieces = slots_.find_frame(key);
  if (!pieces || find_corrupt_piece(*pieces) != nullptr) on_damage_(key);
}

}  // namespace tfb
