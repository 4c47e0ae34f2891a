// What nodes declare about themselves, and the description of a run.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"
#include "protocol/sender_sets.h"

namespace tfb {

using Labels = std::map<std::string, std::string>;

struct SenderProfile {
  std::string name;
  Labels labels;
};

struct ReceiverProfile {
  static constexpr std::size_t kVersion3FieldCount = 5;

  std::string name;
  Labels labels;
  std::uint32_t slot_count = 0;
  std::uint64_t slot_bytes = 0;    // The largest frame, so buffer_bytes if that is not 0.
  double capacity_hz = 0;          // Frames per second; the weight of the receiver's share.
  std::uint32_t worker_count = 1;  // Frames in reconstruction at once.
  bool is_job = false;             // No cluster file lists it, and the log forgets it at its end.
  // Of a job. It is retired once its lease is this old; 0 means never.
  std::chrono::milliseconds retire_after{};
  std::uint64_t buffer_bytes = 0;  // Unless it is 0, each frame needs an extent of this region.
};

// The time at which a job has asked for a lease, on its own clock. Others only compare it.
using LeaseToken = std::chrono::microseconds;

// A node matches if its name matches any pattern and it has every label. A pattern may contain
// the wildcards `*` and `?`; no pattern means every name.
struct NodeSelector {
  std::vector<std::string> name_patterns;
  Labels labels;
  std::vector<std::string> excluded_name_patterns;
  bool operator==(const NodeSelector&) const = default;
};

// For more than one node, use NodeMatcher.
bool matches_selector(const NodeSelector& selector, const std::string& name, const Labels& labels);

enum class RunState : std::uint8_t { kStopped, kRunning, kStopping, kCount };

struct RunInfo {
  static constexpr std::size_t kVersion3FieldCount = 6;

  bool is_active() const { return state != RunState::kStopped; }
  bool contains_frame(FrameKey key) const;
  bool contains_sender(SenderId sender_id) const;  // In the latest set.
  const std::vector<SenderId>& get_senders(FrameId frame_id) const {
    return sender_sets.is_empty() ? senders : sender_sets.get_senders(frame_id);
  }
  SenderSets get_sender_sets() const {
    return sender_sets.is_empty() ? SenderSets::create_uniform(senders) : sender_sets;
  }
  std::vector<SenderSets::Part> split_by_senders(FrameRange range) const {
    if (sender_sets.is_empty()) return {{range, &senders}};
    return sender_sets.split_range(range);
  }
  // Those of any set, ascending.
  std::vector<SenderId> list_all_senders() const;
  // No later set, and no run that continues this one, begins below it.
  FrameId get_latest_boundary() const;
  void set_end(std::optional<FrameId> frame_id, std::optional<bool> is_inferred) {
    end_frame_id = frame_id;
    is_end_inferred = is_inferred;
  }
  void clear_end() { set_end(std::nullopt, std::nullopt); }

  RunId run_id = 0;  // 0 before the first run.
  RunState state = RunState::kStopped;
  FrameId first_frame_id = 0;
  // Set by the stop: one past the run's last frame id, so first_frame_id for an empty run.
  std::optional<FrameId> end_frame_id;
  std::vector<SenderId> senders;  // The latest set, ascending.
  NodeSelector receivers;
  RunUid run_uid{};
  SenderSets sender_sets;              // Empty while all frames have `senders`.
  std::uint64_t sender_set_index = 0;  // Of the latest set. The first has 0.
  FrameId sender_set_boundary = 0;     // Where the latest set begins.
  // The consecutive automatic exclusions of each sender, by name. One that is listed here and is
  // not in `senders` may be included automatically.
  std::map<std::string, std::uint32_t> auto_exclusion_counts;
  PartitionIndex partition_index = 0;  // Equal for the runs of a series.
  // True if the leader has derived the bound from published frame ids, which may be stray ones.
  // False if the operator or the readouts have declared it. Empty before format version 5.
  std::optional<bool> is_start_inferred;
  std::optional<bool> is_end_inferred;  // Also empty without end_frame_id.
};

}  // namespace tfb
