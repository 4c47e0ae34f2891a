// Tells a sender whether a queue delays the packets of all its connections. Unacknowledged data is
// then no sign of loss. See journal/dial-backoff.md.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/time.h"

namespace tfb {

class PathDelayDetector {
 public:
  // A piece has been written to `socket`.
  void record_write(int socket, TimePoint now);
  // Call it before `socket` is closed.
  void remove_socket(int socket);
  // True if the socket of every sample has unacknowledged data; false with too few samples.
  bool is_path_delayed() const;
  // Without a recent sample, a partition that has ended looks like a queue.
  bool has_recent_sample(TimePoint now) const;

 private:
  // Random loss rarely hits this many pieces in a row.
  static constexpr std::size_t kSampleCount = 4;

  boost::container::static_vector<int, kSampleCount> sockets_;  // Oldest sample first.
  TimePoint sample_time_;                                       // Of the latest sample.
};

}  // namespace tfb
