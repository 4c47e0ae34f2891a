#include "scheduler/state/state_slices.h"

namespace tfb {
namespace {

constexpr std::size_t kFramesPerSizeCheck = 64;

void move_bytes(Bytes& source, Bytes& output) {
  output.insert(output.end(), source.begin(), source.end());
  source.clear();
}

}  // namespace

StateEncoder::StateEncoder(const ClusterState& state)
    : receivers_(state.receivers.begin(), state.receivers.end()), frames_(state.frames) {
  static_assert(ClusterState::kIsPositional);
  Bytes* output = &prefix_;
  boost::pfr::for_each_field(state, [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, decltype(state.receivers)>) {
      append_encoded(field.size(), prefix_);
      output = &infix_;
    } else if constexpr (std::is_same_v<Field, FrameTable>) {
      append_encoded(field.size(), infix_);
      output = &suffix_;
    } else {
      append_encoded(field, *output);
    }
  });
}

bool StateEncoder::append_slice(Bytes& output) {
  const std::size_t end_size = output.size() + kSliceBytes;
  move_bytes(prefix_, output);
  for (; !receivers_.empty(); receivers_.pop_front()) {
    if (output.size() >= end_size) return false;
    append_encoded(receivers_.front(), output);
  }
  move_bytes(infix_, output);
  while (frames_.get_remaining_count() > 0) {
    if (output.size() >= end_size) return false;
    frames_.read_entries(kFramesPerSizeCheck, [&](FrameKey key, const FrameRecord& frame) {
      append_encoded(key, output);
      append_encoded(frame, output);
    });
  }
  move_bytes(suffix_, output);
  return true;
}

StateCopier::StateCopier(const ClusterState& state) : frames_(state.frames) {
  boost::pfr::for_each_field(state, [&]<typename Field>(const Field& field, auto index) {
    if constexpr (!std::is_same_v<Field, FrameTable>)
      boost::pfr::get<decltype(index)::value>(copy_) = field;
  });
}

std::optional<ClusterState> StateCopier::copy_slice() {
  frames_.read_entries(kSliceFrameCount, [&](FrameKey key, const FrameRecord& frame) {
    copy_.frames.insert(copy_.frames.end(), {key, frame});
  });
  if (frames_.get_remaining_count() > 0) return std::nullopt;
  return std::move(copy_);
}

}  // namespace tfb
