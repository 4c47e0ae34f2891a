// The commands that answer a receiver's CopyClaims. Stored format.
#pragma once

#include <vector>

#include "protocol/copy_claim.h"

namespace tfb {

// The log has the saved frame. It lists a backup, or makes the receiver of a slot the owner.
struct AttachCopy {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  CopyClaim claim;
};

// Creates the saved frame, reserves its run's id if that is unused, and attaches the copy.
struct AdoptFrame {
  AttachCopy copy;
};

// The owner has no slot for this frame, because claimed copies occupy them.
struct DisownFrame {
  FrameKey key;
  Incarnation incarnation{};
  LogPosition view_position = 0;  // As in RefetchFrame.
};

// Replaces the verdicts in the receiver's view.
struct SetVerdicts {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::vector<CopyVerdict> verdicts;
};

}  // namespace tfb
