// Compares placements of frames in a model of a farm: 40 receivers at 80% utilisation, which take
// turns. A frame goes to the next receiver that has space for it, and does not wait.
#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <random>

#include "protocol/free_extents.h"

namespace tfb {

namespace {

constexpr std::size_t kReceiverCount = 40;
constexpr std::uint64_t kMeanFrameBytes = 1 << 20;
constexpr double kUtilisation = 0.8;
constexpr int kSeedCount = 20;
constexpr int kFrameCount = 20'000;

struct Shape {
  std::uint64_t buffer_mean_frames = 0;
  std::size_t worker_count = 0;
  double size_sigma = 0;
  double processing_time_sigma = 0;  // The larger, the less the releases are in order.
};

struct Buffer {
  std::uint64_t size_bytes = 0;
  std::vector<Extent> extents;  // In the order of assignment, like the next two.
  std::vector<std::uint64_t> frame_sizes;
  std::vector<double> release_times;
  std::vector<double> worker_idle_times;
};

using Placement = std::function<std::optional<Extent>(const Buffer&, std::uint64_t frame_bytes)>;

std::optional<Extent> place_best_fit(const Buffer& buffer, std::uint64_t frame_bytes) {
  return FreeExtents(buffer.size_bytes, buffer.extents).find_extent(frame_bytes);
}

// No placement can do better. It would need to move frames, which workers may have pinned.
std::optional<Extent> place_by_byte_count(const Buffer& buffer, std::uint64_t frame_bytes) {
  std::uint64_t used_bytes = frame_bytes;
  for (const std::uint64_t size_bytes : buffer.frame_sizes) used_bytes += size_bytes;
  return used_bytes <= buffer.size_bytes ? std::optional(Extent{}) : std::nullopt;
}

Placement create_slot_placement(double slot_mean_frames) {
  return [=](const Buffer& buffer, std::uint64_t frame_bytes) -> std::optional<Extent> {
    const auto slot_bytes = static_cast<std::uint64_t>(slot_mean_frames * kMeanFrameBytes);
    if (frame_bytes > slot_bytes || (buffer.extents.size() + 1) * slot_bytes > buffer.size_bytes)
      return std::nullopt;
    return Extent{};
  };
}

class Farm {
 public:
  Farm(const Shape& shape, Placement placement, int seed)
      : shape_(shape),
        placement_(std::move(placement)),
        random_(seed),
        buffers_(kReceiverCount, {.size_bytes = shape.buffer_mean_frames * kMeanFrameBytes,
                                  .worker_idle_times = std::vector(shape.worker_count, 0.0)}) {}

  // The unit of time is the mean processing time.
  void advance_time() {
    time_ += 1 / (kUtilisation * static_cast<double>(kReceiverCount * shape_.worker_count));
    for (Buffer& buffer : buffers_) {
      for (auto index = std::ssize(buffer.extents); index-- > 0;) {
        if (buffer.release_times[index] > time_) continue;
        buffer.extents.erase(buffer.extents.begin() + index);
        buffer.frame_sizes.erase(buffer.frame_sizes.begin() + index);
        buffer.release_times.erase(buffer.release_times.begin() + index);
      }
    }
  }

  std::uint64_t draw_frame_bytes() {
    return get_extent_bytes(
        static_cast<std::uint64_t>(draw_factor(shape_.size_sigma) * kMeanFrameBytes));
  }

  bool add_frame(std::uint64_t frame_bytes) {
    const double processing_time = draw_factor(shape_.processing_time_sigma);
    for (auto next = buffers_.begin(); next != buffers_.end(); ++next) {
      const auto extent = placement_(*next, frame_bytes);
      if (!extent) continue;
      double& idle_time = *std::ranges::min_element(next->worker_idle_times);
      idle_time = std::max(idle_time, time_) + processing_time;
      next->extents.push_back(*extent);
      next->frame_sizes.push_back(frame_bytes);
      next->release_times.push_back(idle_time);
      std::rotate(next, next + 1, buffers_.end());
      return true;
    }
    return false;
  }

  // Returns the fraction of the bytes in use at the first refusal of at most a mean frame.
  double fill_without_releases() {
    while (true) {
      const std::uint64_t frame_bytes = draw_frame_bytes();
      if (!add_frame(frame_bytes) && frame_bytes <= kMeanFrameBytes) break;
    }
    double used_bytes = 0;
    for (const Buffer& buffer : buffers_) {
      for (const std::uint64_t size_bytes : buffer.frame_sizes) used_bytes += size_bytes;
    }
    return used_bytes / static_cast<double>(kReceiverCount * buffers_[0].size_bytes);
  }

 private:
  double draw_factor(double sigma) {
    return std::exp(sigma * (std::clamp(normal_(random_), -4.0, 4.0) - sigma / 2));
  }

  Shape shape_;
  Placement placement_;
  std::mt19937_64 random_;
  std::normal_distribution<double> normal_;
  std::vector<Buffer> buffers_;  // In the order of their turns.
  double time_ = 0;
};

void measure_placement(const Shape& shape, std::string_view name, const Placement& placement) {
  int refused_count = 0;
  std::vector<double> fill_fractions;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    Farm farm(shape, placement, seed);
    for (int index = 0; index < kFrameCount; ++index) {
      farm.advance_time();
      refused_count += farm.add_frame(farm.draw_frame_bytes()) ? 0 : 1;
    }
    fill_fractions.push_back(farm.fill_without_releases());
  }
  std::ranges::sort(fill_fractions);
  fmt::print("  {:<14} without space {:7.4f}%   full at {:4.1f}% (worst {:4.1f}%)\n", name,
             100.0 * refused_count / (kSeedCount * kFrameCount),
             100 * fill_fractions[kSeedCount / 2], 100 * fill_fractions[0]);
}

void compare_placements() {
  for (const Shape shape :
       {Shape{12, 4, 0.55, 0.2}, {12, 4, 0.8, 1}, {6, 1, 0.55, 0.2}, {32, 16, 1, 1}}) {
    fmt::print("buffer_mean_frames={} worker_count={} size_sigma={} processing_time_sigma={}\n",
               shape.buffer_mean_frames, shape.worker_count, shape.size_sigma,
               shape.processing_time_sigma);
    measure_placement(shape, "byte count", place_by_byte_count);
    measure_placement(shape, "best fit", place_best_fit);
    for (const double slot_mean_frames : {2.0, 3.0, 4.0}) {
      measure_placement(shape, fmt::format("slots of {}", slot_mean_frames),
                        create_slot_placement(slot_mean_frames));
    }
  }
}

}  // namespace

}  // namespace tfb

int main() { tfb::compare_placements(); }
