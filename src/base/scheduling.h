#pragma once

#include <sched.h>

namespace tfb {

// On a shared host, a woken process would preempt a node in the middle of a round of sends. Applies
// to this thread and to those that it starts later. See journal/speed.md.
inline void disable_wakeup_preemption() {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
}

}  // namespace tfb
