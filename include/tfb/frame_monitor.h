// Samples the saved frames of the local receiver, for data quality monitoring.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include "tfb/frame_view.h"

#pragma GCC visibility push(default)
namespace tfb {

// A monitor holds no slot and writes nothing, so it takes no credit and delays no release, however
// slow it is. It copies each sample, and passes over a frame whose slot is reused before the copy
// is complete. Not thread-safe.
class FrameMonitor {
 public:
  // Samples `fraction` (above 0, at most 1) of the frames, chosen by a hash of run and frame id.
  // Waits up to `timeout` for the receiver's buffer. Throws std::invalid_argument for another
  // fraction, and std::runtime_error on a timeout or an incompatible buffer.
  explicit FrameMonitor(const std::filesystem::path& data_directory, double fraction = 1,
                        std::chrono::nanoseconds timeout = std::chrono::seconds(60));
  ~FrameMonitor();

  // Returns a verified copy of the oldest saved frame that is in the buffer and was not sampled, or
  // nullopt after `timeout`. The copy is valid until the next call. It follows a resize, and
  // throws std::runtime_error if the buffer was deleted.
  std::optional<FrameView> sample_frame(std::chrono::nanoseconds timeout);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
#pragma GCC visibility pop
