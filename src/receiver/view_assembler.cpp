#include "receiver/view_assembler.h"

#include <algorithm>
#include <utility>

#include "protocol/sender_lists.h"

namespace tfb {

namespace {

bool map_sender_ids(ListedFrame& frame, const std::vector<SenderId>& own_ids) {
  if (!std::exchange(frame.has_named_senders, false)) return true;
  if (frame.piece_ids.empty()) frame.piece_ids = frame.senders;
  if (frame.piece_ids.size() != frame.senders.size()) return false;
  std::vector<std::pair<SenderId, SenderId>> pieces;
  pieces.reserve(frame.senders.size());
  for (std::size_t index = 0; index < frame.senders.size(); ++index) {
    if (to_integer(frame.senders[index]) >= own_ids.size()) return false;
    pieces.emplace_back(own_ids[to_integer(frame.senders[index])], frame.piece_ids[index]);
  }
  std::ranges::sort(pieces);
  for (std::size_t index = 0; index < pieces.size(); ++index)
    std::tie(frame.senders[index], frame.piece_ids[index]) = pieces[index];
  return true;
}

// Leaves the result in `changes`.
void merge_frames(std::vector<ListedFrame> previous, const std::vector<FrameKey>& keys,
                  std::vector<ListedFrame>& changes) {
  std::erase_if(previous, [&](const ListedFrame& frame) {
    return std::ranges::binary_search(keys, frame.key);
  });
  std::ranges::move(changes, std::back_inserter(previous));
  changes = std::move(previous);
}

}  // namespace

ViewAssembler::ViewAssembler(const std::vector<std::string>& sender_names) {
  for (const std::string& name : sender_names)
    sender_ids_.emplace(name, static_cast<SenderId>(sender_ids_.size()));
}

bool ViewAssembler::unpack_view(ReceiverView& view) const {
  std::vector<SenderId> own_ids;  // A name that the cluster file lacks gets an id beyond it.
  for (const std::string& name : std::exchange(view.sender_names, {})) {
    const auto entry = sender_ids_.find(name);
    own_ids.push_back(entry != sender_ids_.end() ? entry->second
                                                 : static_cast<SenderId>(sender_ids_.size()));
  }
  const auto unpack_frames = [&](std::vector<ListedFrame>& frames) {
    return unpack_sender_lists(frames) && std::ranges::all_of(frames, [&](ListedFrame& frame) {
             return map_sender_ids(frame, own_ids);
           });
  };
  return unpack_frames(view.frames) && unpack_frames(view.backups);
}

const ReceiverView* ViewAssembler::add_part(ViewPart part) {
  const ReplicaIndex replica = part.view.timestamp.replica_index;
  if (part.is_first) views_[replica] = {};
  const auto entry = views_.find(replica);
  if (entry == views_.end() || !std::ranges::is_sorted(part.keys) || !unpack_view(part.view))
    return nullptr;
  ReceiverView& view = entry->second;
  merge_frames(std::move(view.frames), part.keys, part.view.frames);
  merge_frames(std::move(view.backups), part.keys, part.view.backups);
  view = std::move(part.view);
  return &view;
}

}  // namespace tfb
