#include "node/receiver/frame_copier.h"

#include "base/log.h"
#include "node/receiver/copy_address.h"
#include "protocol/frame_digest.h"

namespace tfb {

FrameCopier::FrameCopier(NodeContext& context, const FrameStore& slots, PieceReceiver& transport,
                         BackupDirectories backup_directories, Callbacks callbacks)
    : context_(context),
      slots_(slots),
      transport_(transport),
      on_slot_complete_(std::move(callbacks.on_slot_complete)),
      on_slot_damage_(std::move(callbacks.on_slot_damage)),
      find_backup_(std::move(callbacks.find_backup)),
      backups_(context.loop, std::move(backup_directories), std::move(callbacks.backups)),
      fetcher_(context.loop, context.credentials, context.node.data_source_address,
               std::bind_front(&FrameCopier::complete_assembly, this)) {}

const std::string& FrameCopier::start_server(ReplicaIndex replica, const std::string& link_host) {
  if (server_ && !is_foreign_address(listen_host_)) return server_address_;
  const CopyHosts hosts = choose_copy_hosts(
      context_.config, context_.node, context_.replica_directory.get_endpoint(replica), link_host);
  const Endpoint endpoint{hosts.listen_host, context_.node.endpoint.port};
  if (!server_) {
    server_.emplace(context_.loop, context_.credentials, endpoint, slots_, backups_,
                    on_slot_damage_, find_backup_);
  } else if (hosts.listen_host == "0.0.0.0" || is_foreign_address(hosts.listen_host)) {
    return server_address_;  // The network is down, and the former address may return.
  } else {
    server_->listen_on(endpoint);
  }
  listen_host_ = hosts.listen_host;
  server_address_ = format_endpoint({hosts.advertised_host, server_->get_port()});
  log_info("serving_copies", {{"address", server_address_}});
  return server_address_;
}

void FrameCopier::begin_assembly(const Assembly& assembly) {
  begin_transfer(assembly, slots_.get_slot_memory(assembly.slot_index));
}

AssemblyProgress FrameCopier::get_progress(AttemptId attempt) const {
  const auto progress = fetcher_.find_progress(attempt);
  return progress ? *progress : transport_.get_progress(attempt);
}

void FrameCopier::cancel_assembly(AttemptId attempt) {
  fetcher_.cancel_assembly(attempt);
  transport_.cancel_assembly(attempt);
}

void FrameCopier::begin_backup(const Assembly& assembly) {
  if (const auto memory = backups_.allocate_memory(assembly)) begin_transfer(assembly, *memory);
}

void FrameCopier::delete_backup(const AttemptKey& backup) {
  cancel_assembly(backup.attempt);
  backups_.delete_backup(backup);
}

void FrameCopier::complete_assembly(const Assembly& assembly,
                                    const std::vector<PieceLocation>& pieces) {
  if (assembly.frame_digest != FrameDigest{} &&
      compute_frame_digest(assembly.key, pieces) != assembly.frame_digest) {
    log_error("frame_digest_differs",
              {{"run_id", assembly.key.run_id}, {"frame_id", assembly.key.frame_id}});
  }
  if (assembly.slot_index < kMaxSlotCount) return on_slot_complete_(assembly, pieces);
  backups_.write_backup({.key = assembly.key,
                         .attempt = assembly.attempt,
                         .run_uid = assembly.run_uid,
                         .frame_digest = compute_frame_digest(assembly.key, pieces),
                         .frame_bytes = assembly.frame_bytes,
                         .origin = assembly.origin},
                        pieces);
}

void FrameCopier::add_metrics(MetricsPage& page) const {
  const BackupCounters counters = backups_.get_counters();
  page.add_gauge("receiver_backups", "Backup files.", counters.file_count);
  page.add_gauge("receiver_unreadable_backups", "Backups whose files cannot be read or found.",
                 counters.unreadable_count);
  page.add_counter("receiver_written_backups_total", "Backups written and synced.",
                   counters.written_count);
  page.add_counter("receiver_backup_write_errors_total", "Backups that could not be written.",
                   counters.write_error_count);
  page.add_counter("receiver_backup_read_errors_total", "Backups that became unreadable.",
                   counters.read_error_count);
  page.add_counter("receiver_lost_backups_total", "Backup files found missing or corrupt.",
                   counters.lost_file_count);
}

void FrameCopier::begin_transfer(const Assembly& assembly, std::span<std::uint8_t> memory) {
  assembly.source ? fetcher_.begin_assembly(assembly, memory)
                  : transport_.begin_assembly(assembly, memory);
}

}  // namespace tfb
