#pragma once

#include <map>

#include "protocol/messages.h"

namespace tfb {

// Turns the messages of the replicas into whole views, whose sender ids are those of this process's
// cluster file. Pieces keep the ids of their run. See journal/view-parts.md.
class ViewAssembler {
 public:
  // `sender_names` are those of the cluster file.
  explicit ViewAssembler(const std::vector<std::string>& sender_names);

  // Returns false if `view` is malformed.
  [[nodiscard]] bool unpack_view(ReceiverView& view) const;
  // Returns the replica's view so far, or nullptr if `part` is malformed or lacks its predecessors.
  const ReceiverView* add_part(ViewPart part);
  // Call when the replica's connection changes, and when it sends a whole view.
  void discard_parts(ReplicaIndex replica) { views_.erase(replica); }

 private:
  std::map<std::string, SenderId> sender_ids_;
  std::map<ReplicaIndex, ReceiverView> views_;
};

}  // namespace tfb
