#pragma once

#include <condition_variable>

#include "base/time.h"

namespace tfb {

// For the code of libtfb.so. With GCC 12, condition_variable::wait needs GLIBCXX_3.4.30, which
// the runtime of GCC 11 lacks.
template <typename Predicate>
void wait_without_timeout(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                          Predicate predicate) {
  while (!predicate()) condition.wait_for(lock, 1h);
}

}  // namespace tfb
