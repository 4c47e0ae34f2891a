// Reads complete frames from the local receiver through shared memory, without a copy.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "tfb/frame_view.h"

#pragma GCC visibility push(default)
namespace tfb {

class SlotHolder;

// One frame, whose slot only this worker holds; after a fault, another receiver may deliver the
// frame too, as a possible redelivery. It stays valid while the receiver restarts. Destroying it
// without FrameConsumer::release_frame counts as a failed delivery, as the worker's exit does: the
// frame is delivered again. It must not outlive its consumer.
class AcquiredFrame {
 public:
  FrameView get_view() const { return {run_id_, frame_id_, pieces_}; }
  // True if a worker may have processed this frame before, in part or in full.
  bool is_possible_redelivery() const { return is_possible_redelivery_; }
  // The name that the sender of a piece had in the frame's run. It is null-terminated, and valid
  // while the frame is held. It is empty if that is not known, as in a replay. Throws
  // std::invalid_argument if the frame has no such piece.
  std::string_view get_sender_name(std::uint32_t sender_id) const;

 private:
  friend class SlotHolder;
  struct Deleter {
    std::uint32_t slot_index;
    void operator()(SlotHolder* holder) const;
  };
  AcquiredFrame() = default;

  std::unique_ptr<SlotHolder, Deleter> holder_;
  std::uint64_t run_id_ = 0;
  std::uint64_t frame_id_ = 0;
  std::vector<PieceView> pieces_;
  bool is_possible_redelivery_ = false;
};

// The consumer has acquired a frame of this run, and will never acquire another.
struct RunEnd {
  std::uint64_t run_id = 0;
};

using ConsumerEvent = std::variant<AcquiredFrame, RunEnd>;

// One reconstruction worker. Not thread-safe: each thread or process creates its own, after any
// fork. A worker may hold several frames and release them in any order. It keeps them until it
// releases them or exits, however long it is paused. In a forked child, acquire_frame and
// release_frame throw std::logic_error, and destruction leaves the parent's frames as they are.
class FrameConsumer {
 public:
  // Waits up to `timeout` for the receiver to create its buffer in `data_directory`. Throws
  // std::runtime_error on a timeout or an incompatible buffer.
  explicit FrameConsumer(const std::filesystem::path& data_directory,
                         std::chrono::nanoseconds timeout = std::chrono::seconds(60));
  FrameConsumer(FrameConsumer&&) noexcept;
  FrameConsumer& operator=(FrameConsumer&&) noexcept;
  ~FrameConsumer();

  // Contains every payload. Read-only, page-aligned, and at one address for the consumer's life.
  // During a resize, it waits for the new buffer and throws as the constructor does.
  std::span<const std::uint8_t> get_region() const;
  // Maps every page now, so that no read takes a page fault.
  void prefault_region();

  // Returns the frame that was offered first, or nullopt after `timeout`; zero never blocks. Throws
  // std::runtime_error if the buffer was deleted or replaced; create a new consumer then. A
  // consumer that holds no frame and has never called get_region follows a resize by itself.
  [[nodiscard]] std::optional<AcquiredFrame> acquire_frame(std::chrono::nanoseconds timeout);
  // The same, but also returns one RunEnd for each run of which this consumer has acquired a frame:
  // once the run has stopped and every frame of it is released on every receiver, or once the
  // receiver has left as a batch job. If a frame with that run_id is offered afterwards, as after a
  // forced recovery, both methods throw std::runtime_error and leave it for a new consumer.
  [[nodiscard]] std::optional<ConsumerEvent> acquire_event(std::chrono::nanoseconds timeout);
  // Says that reconstruction is done with the frame. The system then discards both of its copies.
  void release_frame(AcquiredFrame frame);

  // For an event loop: after an acquisition has returned nullopt, readable at the next offer,
  // within 0.1 s of a RunEnd, and when the buffer is deleted or replaced. The first call starts a
  // thread.
  int get_event_descriptor() const;

 private:
  std::unique_ptr<SlotHolder> holder_;
};

}  // namespace tfb
#pragma GCC visibility pop
