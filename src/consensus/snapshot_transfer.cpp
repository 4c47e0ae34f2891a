#include "consensus/snapshot_transfer.h"

#include <utility>

#include "base/codec.h"

namespace tfb {

void SnapshotSender::start_transfer(RaftId destination) {
  Transfer& transfer = transfers_[get_replica_index(destination)];
  const EntryId last_entry = log_.get_snapshot().last_entry;
  if (transfer.destination != destination || transfer.last_entry != last_entry)
    transfer = {destination, last_entry};
  if (std::exchange(transfer.has_progressed, false)) return;
  transfer.sent_bytes = transfer.received_bytes;
  transfer.is_last_chunk_sent = false;
  send_chunks(transfer);
}

void SnapshotSender::record_progress(RaftId source, const SnapshotProgress& progress) {
  Transfer& transfer = transfers_[get_replica_index(source)];
  const Snapshot& snapshot = log_.get_snapshot();
  if (transfer.destination != source || transfer.last_entry != progress.last_entry ||
      snapshot.last_entry != progress.last_entry ||
      progress.received_bytes > snapshot.data.size()) {
    return;
  }
  // The count falls if the follower has discarded the chunks.
  if (std::exchange(transfer.received_bytes, progress.received_bytes) >= progress.received_bytes)
    return;
  transfer.has_progressed = true;
  transfer.sent_bytes = std::max(transfer.sent_bytes, transfer.received_bytes);
  send_chunks(transfer);
}

void SnapshotSender::send_chunks(Transfer& transfer) {
  const Snapshot& snapshot = log_.get_snapshot();
  while (!transfer.is_last_chunk_sent &&
         transfer.sent_bytes < transfer.received_bytes + kWindowBytes) {
    const ByteView rest = ByteView(snapshot.data).subspan(transfer.sent_bytes);
    const ByteView data = rest.first(std::min(rest.size(), kMaxConsensusPayloadBytes));
    SnapshotChunk chunk{snapshot.last_entry, transfer.sent_bytes, {data.begin(), data.end()}};
    transfer.sent_bytes += data.size();
    transfer.is_last_chunk_sent = data.size() == rest.size();
    if (transfer.is_last_chunk_sent) {
      Snapshot description = snapshot;
      description.data.clear();
      chunk.description = encode(description);
    }
    transport_.send_body(transfer.destination, std::move(chunk));
  }
}

std::optional<Snapshot> SnapshotAssembler::add_chunk(RaftId source, const SnapshotChunk& chunk,
                                                     std::uint32_t replica_count,
                                                     RaftTransport& transport) {
  if (source != source_ || chunk.last_entry != last_entry_) {
    source_ = source;
    last_entry_ = chunk.last_entry;
    bytes_.clear();
  }
  const bool is_next = chunk.offset == bytes_.size();
  if (is_next) bytes_.insert(bytes_.end(), chunk.data.begin(), chunk.data.end());
  transport.send_body(source, SnapshotProgress{last_entry_, bytes_.size()});
  if (!is_next || chunk.description.empty()) return std::nullopt;
  SharedBytes data = std::exchange(bytes_, {});
  auto snapshot = decode<Snapshot>(chunk.description);
  if (!snapshot || snapshot->last_entry != last_entry_ ||
      !is_valid_membership(snapshot->membership, replica_count)) {
    return std::nullopt;
  }
  snapshot->data = std::move(data);
  return snapshot;
}

}  // namespace tfb
