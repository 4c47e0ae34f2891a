// The C functions that return frames.
#include <list>
#include <stdexcept>

#include "base/time.h"
#include "client/c_api/error_conversion.h"
#include "tfb/frame_consumer.h"
#include "tfb/frame_monitor.h"
#include "tfb/recording.h"

using tfb::call_with_status;

namespace tfb {

// Owns a tfb_frame and its list of pieces.
class ConvertedFrame {
 public:
  tfb_status convert_view(const std::optional<FrameView>& view, const tfb_frame** output,
                          bool is_possible_redelivery = false) {
    if (!view) return TFB_UNAVAILABLE;
    pieces_.clear();
    pieces_.reserve(view->pieces.size());
    for (const PieceView& piece : view->pieces) {
      pieces_.push_back(
          {piece.sender_id, piece.payload.data(), piece.payload.size(), piece.checksum});
    }
    frame_ = {view->run_id, view->frame_id, pieces_.data(), static_cast<uint32_t>(pieces_.size()),
              is_possible_redelivery};
    *output = &frame_;
    return TFB_OK;
  }

  const tfb_frame* get_address() const { return &frame_; }

 private:
  tfb_frame frame_{};
  std::vector<tfb_piece> pieces_;
};

}  // namespace tfb

struct tfb_consumer {
  struct HeldFrame {
    tfb::AcquiredFrame acquired;
    tfb::ConvertedFrame converted;
  };

  tfb::FrameConsumer consumer;
  std::list<HeldFrame> frames;

  template <typename Frames>
  static auto find_frame(Frames& frames, const tfb_frame* frame) {
    const auto held = std::ranges::find(frames, frame, [](const HeldFrame& candidate) {
      return candidate.converted.get_address();
    });
    if (held == frames.end()) throw std::invalid_argument("this consumer does not hold the frame");
    return held;
  }

  tfb_status hold_frame(tfb::AcquiredFrame acquired, const tfb_frame** frame) {
    frames.push_back({std::move(acquired)});
    HeldFrame& held = frames.back();
    return held.converted.convert_view(held.acquired.get_view(), frame,
                                       held.acquired.is_possible_redelivery());
  }

  tfb::AcquiredFrame take_frame(const tfb_frame* frame) {
    const auto held = find_frame(frames, frame);
    tfb::AcquiredFrame acquired = std::move(held->acquired);
    frames.erase(held);
    return acquired;
  }
};

struct tfb_monitor {
  tfb::FrameMonitor monitor;
  tfb::ConvertedFrame frame;
};

struct tfb_recording {
  tfb::RecordingReader reader;
  tfb::ConvertedFrame frame;
};

tfb_status tfb_open_consumer(const char* data_directory, int64_t timeout_ns,
                             tfb_consumer** consumer) {
  return call_with_status([&] {
    *consumer = new tfb_consumer{tfb::FrameConsumer(data_directory, tfb::Duration(timeout_ns))};
    return TFB_OK;
  });
}

void tfb_close_consumer(tfb_consumer* consumer) { delete consumer; }

tfb_status tfb_map_consumer_region(const tfb_consumer* consumer, const uint8_t** region,
                                   size_t* size_bytes) {
  return call_with_status([&] {
    const auto bytes = consumer->consumer.get_region();
    *region = bytes.data();
    *size_bytes = bytes.size();
    return TFB_OK;
  });
}

const uint8_t* tfb_get_consumer_region(const tfb_consumer* consumer, size_t* size_bytes) {
  const uint8_t* region = nullptr;
  *size_bytes = 0;
  tfb_map_consumer_region(consumer, &region, size_bytes);
  return region;
}

tfb_status tfb_prefault_consumer_region(tfb_consumer* consumer) {
  return call_with_status([&] {
    consumer->consumer.prefault_region();
    return TFB_OK;
  });
}

tfb_status tfb_acquire_frame(tfb_consumer* consumer, int64_t timeout_ns, const tfb_frame** frame) {
  return call_with_status([&] {
    auto acquired = consumer->consumer.acquire_frame(tfb::Duration(timeout_ns));
    return acquired ? consumer->hold_frame(std::move(*acquired), frame) : TFB_UNAVAILABLE;
  });
}

tfb_status tfb_acquire_event(tfb_consumer* consumer, int64_t timeout_ns, const tfb_frame** frame,
                             uint64_t* ended_run_id) {
  return call_with_status([&] {
    auto event = consumer->consumer.acquire_event(tfb::Duration(timeout_ns));
    if (!event) return TFB_UNAVAILABLE;
    if (auto* acquired = std::get_if<tfb::AcquiredFrame>(&*event)) {
      return consumer->hold_frame(std::move(*acquired), frame);
    }
    *frame = nullptr;
    *ended_run_id = std::get<tfb::RunEnd>(*event).run_id;
    return TFB_OK;
  });
}

tfb_status tfb_get_sender_name(const tfb_consumer* consumer, const tfb_frame* frame,
                               uint64_t sender_id, const char** name) {
  return call_with_status([&] {
    if (sender_id > UINT32_MAX)
      throw std::invalid_argument("sender_id=" + std::to_string(sender_id) + " is out of range");
    *name = tfb_consumer::find_frame(consumer->frames, frame)
                ->acquired.get_sender_name(sender_id)
                .data();
    return TFB_OK;
  });
}

tfb_status tfb_release_frame(tfb_consumer* consumer, const tfb_frame* frame) {
  return call_with_status([&] {
    consumer->consumer.release_frame(consumer->take_frame(frame));
    return TFB_OK;
  });
}

tfb_status tfb_abandon_frame(tfb_consumer* consumer, const tfb_frame* frame) {
  return call_with_status([&] {
    consumer->take_frame(frame);
    return TFB_OK;
  });
}

int tfb_get_consumer_descriptor(const tfb_consumer* consumer) {
  int descriptor = -1;
  call_with_status([&] {
    descriptor = consumer->consumer.get_event_descriptor();
    return TFB_OK;
  });
  return descriptor;
}

tfb_status tfb_open_monitor(const char* data_directory, double fraction, int64_t timeout_ns,
                            tfb_monitor** monitor) {
  return call_with_status([&] {
    *monitor =
        new tfb_monitor{tfb::FrameMonitor(data_directory, fraction, tfb::Duration(timeout_ns))};
    return TFB_OK;
  });
}

void tfb_close_monitor(tfb_monitor* monitor) { delete monitor; }

tfb_status tfb_sample_frame(tfb_monitor* monitor, int64_t timeout_ns, const tfb_frame** frame) {
  return call_with_status([&] {
    return monitor->frame.convert_view(monitor->monitor.sample_frame(tfb::Duration(timeout_ns)),
                                       frame);
  });
}

tfb_status tfb_open_recording(const char* path, tfb_recording** recording) {
  return call_with_status([&] {
    *recording = new tfb_recording{tfb::RecordingReader(path)};
    return TFB_OK;
  });
}

void tfb_close_recording(tfb_recording* recording) { delete recording; }

tfb_status tfb_read_frame(tfb_recording* recording, const tfb_frame** frame) {
  return call_with_status(
      [&] { return recording->frame.convert_view(recording->reader.read_frame(), frame); });
}
