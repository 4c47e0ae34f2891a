#pragma once

#include "recovery/forking_cluster.h"

namespace tfb::simulation {

// Starts, changes and stops runs on random subsets of the nodes, and publishes their frames. Like
// an operator, it knows only the status, which a recovery may have changed.
class ConcurrentRunControl {
 public:
  ConcurrentRunControl(ForkingCluster& cluster, Random& random)
      : cluster_(cluster), random_(random) {}

  void publish_frames(FrameSerial& next_serial);
  // First stops the runs that have any of its senders. Returns false if a command fails.
  bool start_run(const std::set<std::string>& senders, const std::set<std::string>& receivers,
                 Duration timeout);
  void start_random_run(Duration timeout);
  void stop_random_run(Duration timeout);
  void change_random_run(Duration timeout);
  bool stop_all_runs(Duration timeout);
  // No sender is in two active runs.
  void check_runs() const;

 private:
  struct Stream {
    FrameKey next_key;
    std::set<std::string> senders;
  };

  ClusterStatus get_status() const;
  std::optional<RunInfo> draw_active_run();
  std::optional<RunInfo> execute_command(const OperatorCommand& command, Duration timeout);
  bool stop_run(const RunInfo& run, Duration timeout);
  // Their readouts stop publishing.
  void remove_readouts(const std::set<std::string>& senders);

  ForkingCluster& cluster_;
  Random& random_;
  std::vector<Stream> streams_;
};

}  // namespace tfb::simulation
