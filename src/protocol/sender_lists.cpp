#include "protocol/sender_lists.h"

#include <utility>

namespace tfb {

namespace {

template <typename Element>
void pack_lists(std::vector<Element>& elements, std::vector<SenderId> Element::*list) {
  for (std::size_t index = elements.size(); index > 1; --index) {
    Element& element = elements[index - 1];
    element.repeats_senders =
        !(element.*list).empty() && element.*list == elements[index - 2].*list;
    if (element.repeats_senders) (element.*list).clear();
  }
}

template <typename Element>
bool unpack_lists(std::vector<Element>& elements, std::vector<SenderId> Element::*list) {
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (!std::exchange(elements[index].repeats_senders, false)) continue;
    if (index == 0 || (elements[index - 1].*list).size() > kMaxSenderCount) return false;
    elements[index].*list = elements[index - 1].*list;
  }
  return true;
}

}  // namespace

void pack_sender_lists(std::vector<ListedFrame>& frames) {
  pack_lists(frames, &ListedFrame::senders);
}

void pack_sender_lists(std::vector<SlotReport>& slots) {
  pack_lists(slots, &SlotReport::missing_senders);
}

bool unpack_sender_lists(std::vector<ListedFrame>& frames) {
  return unpack_lists(frames, &ListedFrame::senders);
}

bool unpack_sender_lists(std::vector<SlotReport>& slots) {
  return unpack_lists(slots, &SlotReport::missing_senders);
}

}  // namespace tfb
