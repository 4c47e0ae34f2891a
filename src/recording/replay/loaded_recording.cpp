#include "recording/replay/replay.h"

namespace tfb {

LoadedRecording::LoadedRecording(const std::filesystem::path& path) : reader_(path) {
  while (const auto frame = reader_.read_frame()) {
    const auto& pieces = piece_lists_.emplace_back(frame->pieces.begin(), frame->pieces.end());
    frames_.push_back({frame->run_id, frame->frame_id, pieces});
  }
  if (frames_.empty()) throw std::runtime_error(path.string() + " has no frames");
}

}  // namespace tfb
