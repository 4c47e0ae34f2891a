#pragma once

#include "net/event_loop.h"
#include "net/job_pool.h"

namespace tfb {

// Runs blocking jobs, and passes their results to the loop's thread. The caller bounds their
// number.
class BlockingCalls {
 public:
  BlockingCalls(EventLoop& loop, std::size_t max_thread_count)
      : tasks_(loop.get_task_queue()), pool_(max_thread_count) {}

  // `job` does not throw. `on_result` is never called before this returns.
  template <typename Job, typename Callback>
  void run_job(Job job, Callback on_result) {
    pool_.add_job([tasks = tasks_, job = std::move(job), on_result = std::move(on_result)] {
      tasks->post_task([result = job(), on_result] { on_result(result); });
    });
  }

 private:
  std::shared_ptr<TaskQueue> tasks_;
  JobPool pool_;
};

}  // namespace tfb
