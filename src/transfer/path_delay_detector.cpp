#include "transfer/path_delay_detector.h"

#include <algorithm>

#include "transfer/data_socket.h"

namespace tfb {

namespace {

// The samples then span more time than a delayed acknowledgement takes.
constexpr Duration kMinSamplePeriod = 8ms;
constexpr Duration kMaxSampleAge = 100ms;

}  // namespace

void PathDelayDetector::record_write(int socket, TimePoint now) {
  if (now < sample_time_ + kMinSamplePeriod) return;
  sample_time_ = now;
  remove_socket(socket);  // One connection counts once.
  if (sockets_.size() == kSampleCount) sockets_.erase(sockets_.begin());
  sockets_.push_back(socket);
}

void PathDelayDetector::remove_socket(int socket) {
  sockets_.erase(std::remove(sockets_.begin(), sockets_.end(), socket), sockets_.end());
}

bool PathDelayDetector::is_path_delayed() const {
  return sockets_.size() == kSampleCount && std::ranges::all_of(sockets_, [](int socket) {
           return get_unacknowledged_bytes(socket) > 0;
         });
}

bool PathDelayDetector::has_recent_sample(TimePoint now) const {
  return now <= sample_time_ + kMaxSampleAge;
}

}  // namespace tfb
