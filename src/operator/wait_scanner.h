#pragma once

#include <list>

#include "net/event_loop.h"
#include "scheduler/replica.h"

namespace tfb {

// Answers each WaitQuery on the replica's thread, of which it takes a bounded share in short steps.
class WaitScanner {
 public:
  using Callback = std::function<void(std::shared_ptr<const WaitReport>)>;

  WaitScanner(EventLoop& replica_loop, const Replica& replica);

  // Calls `on_report` later. Equal queries share a scan that has not begun. The caller bounds the
  // count of its unanswered queries.
  void add_query(const WaitQuery& query, Callback on_report);

 private:
  struct Request {
    WaitQuery query;
    std::vector<Callback> callbacks;
    std::optional<WaitScan> scan;
  };

  void run_step();

  const Replica& replica_;
  std::list<Request> requests_;  // Oldest first.
  TimePoint next_step_time_ = kLongAgo;
  Timer timer_;
};

}  // namespace tfb
