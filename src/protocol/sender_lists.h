// The frames of a group have equal lists of senders, so a view or report has that list once.
#pragma once

#include "protocol/messages.h"

namespace tfb {

// Replaces each list that equals the previous element's by `repeats_senders`.
void pack_sender_lists(std::vector<ListedFrame>& frames);
void pack_sender_lists(std::vector<SlotReport>& slots);
// These return false if the first element repeats a list, or a repeated list exceeds
// kMaxSenderCount.
[[nodiscard]] bool unpack_sender_lists(std::vector<ListedFrame>& frames);
[[nodiscard]] bool unpack_sender_lists(std::vector<SlotReport>& slots);

}  // namespace tfb
