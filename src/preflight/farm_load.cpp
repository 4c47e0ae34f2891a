#include "preflight/farm_load.h"

#include <algorithm>
#include <cmath>

#include "base/transport_tuning.h"
#include "preflight/placement_check.h"
#include "protocol/backup_timing.h"
#include "protocol/buffer_content.h"
#include "protocol/buffer_limits.h"
#include "protocol/receiver_journal.h"
#include "shm/frame_layout.h"
#include "shm/journal_file.h"
#include "shm/piece_layout.h"
#include "shm/state_file.h"

namespace tfb {

FarmLoad::FarmLoad(const ClusterConfig& config)
    : frame_rate_hz(1 / to_seconds(config.frame_period)) {
  for (const NodeGroup& group : config.groups) {
    const double node_count = group.count_expected_nodes();
    frame_bytes += node_count * get_aligned_size(group.settings.piece_bytes);
    if (group.settings.piece_bytes == 0) continue;
    min_buffer_time_s = std::min(min_buffer_time_s, get_buffer_time_s(group));
  }
  for (const NodeGroup& group : config.groups) {
    if (group.role != NodeRole::kReceiver) continue;
    const NodeSettings& settings = group.settings;
    const double node_count = group.count_expected_nodes();
    const double wire_time_s = get_wire_time_s(group);
    const auto get_processing_time_s = [&](std::uint32_t default_worker_count) {
      const std::uint32_t count = settings.worker_count;
      return to_seconds(
          get_processing_time(count == 0 ? default_worker_count : count, settings.capacity_hz));
    };
    const double processing_time_s = get_processing_time_s(1);
    const double frame_count = count_buffered_frames(settings);
    const double rate_hz = node_count * std::min(settings.capacity_hz,
                                                 frame_count / (wire_time_s + processing_time_s));
    capacity_hz += rate_hz;
    slot_count += node_count * frame_count;
    building_count += rate_hz * wire_time_s;
    processing_count += rate_hz * processing_time_s;
    max_wire_time_s = std::max(max_wire_time_s, wire_time_s);
    max_processing_time_s = std::max(max_processing_time_s, processing_time_s);
    processing_time_bound_s =
        std::max(processing_time_bound_s,
                 get_processing_time_s(static_cast<std::uint32_t>(std::ceil(frame_count))));
  }
  const double utilisation = std::min(1.0, frame_rate_hz / capacity_hz);
  building_count *= utilisation;
  processing_count *= utilisation;
}

double FarmLoad::count_buffered_frames(const NodeSettings& settings) const {
  if (settings.buffer_bytes == 0 || frame_bytes == 0) return settings.slot_count;
  return std::min<double>(settings.slot_count, settings.buffer_bytes / frame_bytes);
}

double FarmLoad::get_wire_time_s(const NodeGroup& receivers) const {
  const double bytes_per_s = get_payload_bytes_per_s(receivers.settings);
  return bytes_per_s == 0 ? 0 : frame_bytes / bytes_per_s;
}

double FarmLoad::get_buffer_time_s(const NodeGroup& senders) const {
  const NodeSettings& settings = senders.settings;
  const std::uint64_t piece_count = settings.buffer_bytes / get_aligned_size(settings.piece_bytes);
  return std::min<std::uint64_t>(piece_count, settings.max_piece_count) / frame_rate_hz;
}

double FarmLoad::get_share_hz(const NodeGroup& receivers) const {
  return frame_rate_hz * receivers.settings.capacity_hz / capacity_hz;
}

double FarmLoad::get_link_load(const ClusterConfig& config, const NodeGroup& group) const {
  const auto get_node_bytes_per_s = [&](const NodeGroup& nodes) {
    return nodes.role == NodeRole::kSender ? nodes.settings.piece_bytes * frame_rate_hz
                                           : get_share_hz(nodes) * frame_bytes;
  };
  return sum_link_bytes_per_s(config, group, get_node_bytes_per_s) /
         get_payload_bytes_per_s(group.settings);
}

double get_payload_bytes_per_s(const NodeSettings& settings) {
  return settings.link_mbit_s * 1e6 / 8 * kPayloadFraction;
}

std::map<std::string, std::uint64_t> list_buffer_files(const ClusterConfig& config, NodeRole role,
                                                       const NodeSettings& settings) {
  if (role == NodeRole::kScheduler) return {};
  if (role == NodeRole::kSender) {
    return {
        {kPieceBufferName,
         make_piece_buffer_header({settings.buffer_bytes, settings.max_piece_count}).file_bytes},
        {JournalFile::kName,
         sizeof(BufferHeader) + get_sender_journal_bytes(count_farm_slots(config))},
        {JournalFile::kOutcomesName, sizeof(BufferHeader) + kOutcomeJournalBytes},
        {StateFile::kName, StateFile::kFileBytes}};
  }
  const std::uint32_t sender_count = count_nodes(config, NodeRole::kSender);
  const FrameDimensions dimensions{settings.slot_count, settings.slot_bytes,
                                   sender_count + count_spare_pieces(sender_count),
                                   settings.buffer_bytes};
  return {
      {kFrameBufferName, make_frame_buffer_header(dimensions).file_bytes},
      {JournalFile::kName, sizeof(BufferHeader) + get_receiver_journal_bytes(settings.slot_count)}};
}

std::uint64_t get_memory_bytes(const ClusterConfig& config, NodeRole role,
                               const NodeSettings& settings) {
  std::uint64_t total_bytes = role == NodeRole::kReceiver ? settings.get_max_frame_bytes() : 0;
  for (const auto& [name, bytes] : list_buffer_files(config, role, settings)) total_bytes += bytes;
  return total_bytes;
}

}  // namespace tfb
