#pragma once

#include "copies/copy_fetcher.h"
#include "copies/copy_server.h"
#include "node/node_context.h"
#include "transfer/piece_receiver.h"

namespace tfb {

// Connects each assembly's source, the senders or a receiver, with its target, a slot or a backup.
class FrameCopier {
 public:
  struct Callbacks {
    CopyFetcher::Callback on_slot_complete;
    BackupStore::Callbacks backups;
    CopyServer::DamageCallback on_slot_damage;
    CopyServer::BackupFinder find_backup;
  };

  // `transport` must call complete_assembly, and be destroyed first: it writes to backups' memory.
  FrameCopier(NodeContext& context, const FrameStore& slots, PieceReceiver& transport,
              BackupDirectories backup_directories, Callbacks callbacks);

  // Listens, from the first call on, on the address of choose_copy_hosts. A later call chooses
  // again if the machine has lost that address. Returns HOST:PORT. Throws like Listener.
  const std::string& start_server(ReplicaIndex replica, const std::string& link_host);

  // As in ReceiverOutput.
  void begin_assembly(const Assembly& assembly);
  AssemblyProgress get_progress(AttemptId attempt) const;
  void cancel_assembly(AttemptId attempt);
  void list_backups(std::uint64_t copy_token) { backups_.list_backups(copy_token); }
  void find_backup(const StoredBackup& backup) { backups_.find_backup(backup); }
  void begin_backup(const Assembly& assembly);
  void delete_backup(const AttemptKey& backup);

  // `pieces` have the sender ids of the frame's run.
  void complete_assembly(const Assembly& assembly, const std::vector<PieceLocation>& pieces);
  void add_metrics(MetricsPage& page) const;

 private:
  void begin_transfer(const Assembly& assembly, std::span<std::uint8_t> memory);

  NodeContext& context_;
  const FrameStore& slots_;
  PieceReceiver& transport_;
  CopyFetcher::Callback on_slot_complete_;
  CopyServer::DamageCallback on_slot_damage_;
  CopyServer::BackupFinder find_backup_;
  BackupStore backups_;
  CopyFetcher fetcher_;
  std::optional<CopyServer> server_;
  std::string listen_host_;
  std::string server_address_;
};

}  // namespace tfb
