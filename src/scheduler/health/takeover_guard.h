// Keeps a second process with a node's name from displacing the one that works.
#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// The leader's decision on each registration. The registered process is the incumbent.
class TakeoverGuard {
 public:
  // An incumbent that may be alive loses its name after this silence. A replacement sender then
  // still has over half of the frame deadline.
  static constexpr Duration kSilenceTimeout = 500ms;
  // A process is refused if the incumbent is heard this long after its first request, which no
  // delayed message of an exited predecessor explains.
  static constexpr Duration kRefusalDelay = 3s;

  enum class Verdict : std::uint8_t { kAdmit, kWait, kRefuse };

  TakeoverGuard(const ClusterState& state, const FarmMonitor& farm, const Timing& timing,
                TimePoint now)
      : state_(state), farm_(farm), timing_(timing), start_time_(now) {}

  void record_status(const SenderStatus& status);
  Verdict check_registration(const RegisterSender& registration, TimePoint now);
  // After kWait, probe the incumbent.
  Verdict check_registration(const RegisterReceiver& registration, TimePoint now);

 private:
  struct Request {
    TimePoint first_time;
    TimePoint latest_time;
  };

  // The incumbent may still be connecting to this leader. Only a restart is admitted then.
  bool may_be_reconnecting(TimePoint heard_time, Duration timeout, TimePoint now) const {
    return heard_time < start_time_ && now < start_time_ + timeout;
  }
  // Returns the time of the process's first request.
  TimePoint record_request(std::uint64_t process_token, TimePoint now);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  Timing timing_;
  TimePoint start_time_;                       // Of the term.
  std::map<std::uint64_t, Request> requests_;  // By process token; recent ones only.
  TimePoint cleanup_time_ = kLongAgo;
  std::vector<SenderActivity> activities_ = std::vector<SenderActivity>(kMaxSenderCount);
};

}  // namespace tfb
