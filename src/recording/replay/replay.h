// Replays a recording; see docs/guide/recordings.md. Every function throws std::runtime_error,
// which is a std::system_error with std::errc::timed_out if a node or a run did not appear in time.
#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"
#include "tfb/outcome.h"
#include "tfb/recording.h"

namespace tfb {

// The frames of one or more files, verified first, so that a replay never stops at a corrupt frame.
class LoadedRecording {
 public:
  explicit LoadedRecording(const std::vector<std::string>& paths);

  std::uint64_t get_frame_count() const { return frames_.size(); }
  // The recording repeats: `index` may exceed the frame count.
  const FrameView& get_frame(std::uint64_t index) const { return frames_[index % frames_.size()]; }
  const std::vector<FrameView>& get_frames() const { return frames_; }

 private:
  std::deque<RecordingReader> readers_;
  std::vector<std::vector<PieceView>> piece_lists_;
  std::vector<FrameView> frames_;
};

struct ReplayOptions {
  std::uint64_t frame_count = 0;
  Duration frame_period{};
  // Limit on each wait for the consumer, the senders, the run or the outcomes.
  Duration timeout{};
};

struct LocalReplayResult {
  std::uint64_t released_frame_count = 0;
  std::uint64_t failed_frame_count = 0;  // As on a receiver that has no second one.
};

// Stands in for a receiver in data_directory, which is new, empty, or from an earlier replay.
// Frames keep their recorded ids. After a timeout or `is_interrupted`, the counts add up to less
// than frame_count. In every case the consumers' runs end.
LocalReplayResult replay_to_consumers(const LoadedRecording& recording,
                                      const ReplayOptions& options,
                                      const std::filesystem::path& data_directory,
                                      const std::function<bool()>& is_interrupted);

struct ReplaySender {
  std::uint32_t sender_id = 0;
  std::filesystem::path data_directory;
};

struct SenderReplayResult {
  std::uint64_t run_id = 0;
  std::uint64_t first_frame_id = 0;
  // Of pieces. On a timeout, they add up to less than frame_count for each sender.
  std::array<std::uint64_t, static_cast<std::size_t>(Outcome::kCount)> outcome_counts{};
};

// Stands in for the readouts of `senders`. Waits for a run that includes them, and publishes frames
// with consecutive ids from first_frame_id, whose default is the run's.
SenderReplayResult replay_through_senders(const LoadedRecording& recording,
                                          const ReplayOptions& options,
                                          const std::vector<ReplaySender>& senders,
                                          std::optional<std::uint64_t> first_frame_id);

}  // namespace tfb
