// What a saved frame that is not yet released waits for.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace tfb {

enum class WaitCause : std::uint8_t {
  kWorker,    // Its owner is up and has it.
  kOwner,     // Its owner is down.
  kSlot,      // Its owner is retired, and no receiver has a free slot that fits.
  kTransfer,  // Its owner fetches it from nodes that are up.
  kSenders,   // Its owner lacks it, it has no backup, and a sender is down.
  kHolders,   // Its owner lacks it, and its backups are unreadable or their holders are down.
  kCount
};

inline const char* get_name(WaitCause cause) {
  constexpr const char* kNames[] = {"worker", "owner", "slot", "transfer", "senders", "holders"};
  return kNames[to_integer(cause)];
}

struct WaitingFrame {
  FrameKey key;
  WaitCause cause{};
  std::optional<std::string> owner_name;
  std::vector<std::string> down_node_names;  // The first few of the nodes that `cause` refers to.
  std::vector<std::string> holder_names;     // Of its saved backups, without unreadable ones.
  bool are_pieces_released = false;
  bool has_available_backup = false;      // A running process has a readable one.
  std::vector<std::string> target_names;  // With kSlot: the first few that may become its owner.
};

// Asks for a WaitReport.
struct WaitQuery {
  static constexpr std::size_t kMaxListedCount = 100'000;
  bool operator==(const WaitQuery&) const = default;

  std::optional<RunId> run_id;
  std::size_t max_listed_count = 0;
};

// The frames with one WaitCause.
struct WaitGroup {
  std::uint64_t frame_count = 0;
  std::uint64_t backed_up_count = 0;
  std::uint64_t unprotected_count = 0;  // In no running receiver's slot or readable backup.
  // Ascending: the nodes that they wait for. With kWorker, the owners of those with a backup.
  std::vector<std::string> node_names;
};

struct WaitReport {
  bool is_well_formed() const { return groups.size() == to_integer(WaitCause::kCount); }
  std::uint64_t count_frames() const {
    std::uint64_t frame_count = 0;
    for (const WaitGroup& group : groups) frame_count += group.frame_count;
    return frame_count;
  }

  std::vector<WaitGroup> groups = std::vector<WaitGroup>(to_integer(WaitCause::kCount));
  std::vector<WaitingFrame> frames;  // Those that wait for a worker are last.
};

}  // namespace tfb
