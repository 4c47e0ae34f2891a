#pragma once

#include "protocol/lineage.h"

namespace tfb {

// Random, from a log's first term. All copies of that log share it. 0 means unknown.
enum class ClusterUid : std::uint64_t {};

// The log that has assigned a backup. The file has it, so it outlasts the receiver's journal.
// Stored format.
struct BackupOrigin {
  bool operator==(const BackupOrigin&) const = default;
  bool is_of_cluster(ClusterUid uid) const { return uid != ClusterUid{} && cluster_uid == uid; }

  ClusterUid cluster_uid{};
  LogPoint point;  // Of a view that lists the backup.
};

}  // namespace tfb
