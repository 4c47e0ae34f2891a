// The rates, sizes and times that follow from a cluster file. See docs/guide/sizing.md.
#pragma once

#include <limits>

#include "config/cluster_config.h"

namespace tfb {

struct FarmLoad {
  explicit FarmLoad(const ClusterConfig& config);

  // Of a mean frame on the link of a receiver; 0 if that is not declared.
  // Of the mean size, on one receiver.
  double count_buffered_frames(const NodeSettings& settings) const;
  double get_wire_time_s(const NodeGroup& receivers) const;
  // How long an empty buffer lasts, for senders with piece_bytes.
  double get_buffer_time_s(const NodeGroup& senders) const;
  double get_share_hz(const NodeGroup& receivers) const;
  // The mean load of the group's busiest link, as a fraction of its declared rate.
  double get_link_load(const ClusterConfig& config, const NodeGroup& group) const;

  double frame_rate_hz;
  double frame_bytes = 0;
  double capacity_hz = 0;  // Less than declared where too few slots leave a worker idle.
  double slot_count = 0;
  double building_count = 0;  // Frames in transfer.
  double processing_count = 0;
  double min_buffer_time_s = std::numeric_limits<double>::infinity();
  // Of the slowest receivers.
  double max_wire_time_s = 0;
  double max_processing_time_s = 0;
  double processing_time_bound_s = 0;  // With a worker for each slot, unless worker_count is given.
};

// What the declared link of a node carries after the packet headers; 0 if it is not declared.
double get_payload_bytes_per_s(const NodeSettings& settings);

// The size of each file that a sender or receiver creates at its start, by name.
std::map<std::string, std::uint64_t> list_buffer_files(const ClusterConfig& config, NodeRole role,
                                                       const NodeSettings& settings);
// Those files, and a receiver's copy of the frame that it backs up.
std::uint64_t get_memory_bytes(const ClusterConfig& config, NodeRole role,
                               const NodeSettings& settings);

}  // namespace tfb
