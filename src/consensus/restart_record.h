// What a replica's process leaves for its successor on the same machine. The record is kept where
// no restore of files can reach it: it is either the latest one, or absent.
#pragma once

#include <optional>

#include "consensus/storage.h"

namespace tfb {

// The default value is an absent record, as after a reboot.
struct RestartRecord {
  RaftId id{};             // 0 if the successor must take a new one.
  std::uint64_t term = 0;  // `id` has sent nothing in a higher term.
  EntryId durable_entry;   // `id` has acknowledged no later entry that can be committed.
  // The same bound for every id that this replica has had. Empty until it has caught up once.
  std::optional<EntryId> acknowledgement_bound;

  bool operator==(const RestartRecord&) const = default;
};

}  // namespace tfb
