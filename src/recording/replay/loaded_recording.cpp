#include "recording/replay/replay.h"

namespace tfb {

LoadedRecording::LoadedRecording(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const std::size_t previous_count = frames_.size();
    RecordingReader& reader = readers_.emplace_back(path);
    while (const auto frame = reader.read_frame()) {
      const auto& pieces = piece_lists_.emplace_back(frame->pieces.begin(), frame->pieces.end());
      frames_.push_back({frame->run_id, frame->frame_id, pieces});
    }
    if (frames_.size() == previous_count) throw std::runtime_error(path + " has no frames");
  }
}

}  // namespace tfb
