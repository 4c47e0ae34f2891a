#pragma once

#include "ledger/ledger.h"
#include "net/event_loop.h"
#include "net/job_pool.h"
#include "protocol/release_lookup.h"

namespace tfb {

// Answers the leader's ReleaseLookups from the ledger, on another thread. Use it on the thread of
// `loop`, which must not run after its destruction. `loop` and `ledger` outlive it.
class ReleaseService {
 public:
  using Callback = std::function<void(const ReleaseLookup& lookup)>;

  ReleaseService(EventLoop& loop, Ledger& ledger) : loop_(loop), ledger_(ledger) {}

  void add_lookup(ReleaseLookup lookup, Callback on_complete);

 private:
  EventLoop& loop_;
  Ledger& ledger_;
  JobPool jobs_{1};
};

}  // namespace tfb
