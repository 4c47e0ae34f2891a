// Keeps a replica's RestartRecord in a System V shared-memory segment. That outlives the process,
// ends with a reboot, and has no file that a backup could copy or restore.
#pragma once

#include <memory>
#include <string>

#include "consensus/restart_record.h"

namespace tfb {

class RestartRecordStore {
 public:
  // `replica_identity` selects the segment. If that is unavailable, another user's, or in use by
  // another process, the store logs a warning and keeps nothing: the next start takes a new Raft
  // id.
  explicit RestartRecordStore(const std::string& replica_identity);

  RestartRecord load_record() const;
  // Atomic, also if the process is killed during the call.
  void store_record(const RestartRecord& record);

 private:
  struct Segment;
  struct Detacher {
    void operator()(Segment* segment) const;
  };

  void attach_segment(const std::string& replica_identity);

  std::unique_ptr<Segment, Detacher> segment_;
};

}  // namespace tfb
