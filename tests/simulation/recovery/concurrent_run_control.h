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
  void unassign_random_receiver(Duration timeout);
  // Stops the run of the latest start, and assigns its receivers to another.
  void end_calibration(Duration timeout);
  // The new run must have no other senders.
  void restart_stopped_run(Duration timeout);
  // It publishes the frames of a run that does not have `sender`.
  void add_readout(const std::string& sender);
  bool stop_run(const RunInfo& run, Duration timeout);
  bool stop_all_runs(Duration timeout);
  // No sender is in two active runs.
  void check_runs() const;

 private:
  struct Stream {
    FrameKey next_key;
    std::set<std::string> senders;
  };

  std::string draw_sender_name();
  std::string draw_receiver_pattern();
  std::optional<RunInfo> draw_active_run();
  std::optional<RunInfo> execute_command(const OperatorCommand& command, Duration timeout);
  // Their readouts stop publishing.
  void remove_readouts(const std::set<std::string>& senders);

  ForkingCluster& cluster_;
  Random& random_;
  std::vector<Stream> streams_;
  // The latest of each partition, with its senders.
  std::map<PartitionIndex, std::pair<RunId, std::set<std::string>>> stopped_runs_;
};

}  // namespace tfb::simulation
