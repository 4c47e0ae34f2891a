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
  bool has_available_backup = false;  // A running process has a readable one.
};

}  // namespace tfb
