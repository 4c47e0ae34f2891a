// The messages between replicas for a RecoverySurvey.
#pragma once

#include <compare>

#include "protocol/operator_command.h"

namespace tfb {

struct NodeName {
  NodeRole role{};
  std::string name;
  auto operator<=>(const NodeName&) const = default;
};

// How far a log reaches, or is known to have reached.
struct LogExtent {
  LogPosition position = 0;
  std::uint64_t record_count = 0;
};

// From the proposer, in each heartbeat period.
struct SurveyRequest {
  std::uint64_t survey_id = 0;
  RecoveryWaitReason wait_reason{};
};

struct SurveyReply {
  std::uint64_t survey_id = 0;
  LogExtent known_extent;            // The highest in this survey.
  bool has_sender_position = false;  // A sender that had followed the log has answered.
  std::vector<NodeName> nodes;       // Those that have answered since the previous reply.
};

}  // namespace tfb
