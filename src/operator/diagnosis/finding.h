// Symptoms of one cause that are close in time form one finding.
#pragma once

#include "operator/diagnosis/symptom.h"

namespace tfb {

struct Finding {
  FaultCause cause{};
  std::map<NodeId, FaultCost> nodes;
  std::map<NodeId, FaultCost> peers;
  std::chrono::microseconds start_time{};
  std::chrono::microseconds latest_symptom_time{};  // When its newest symptom began.
  std::chrono::microseconds end_time{};
  std::chrono::microseconds max_symptom_duration{};
  bool is_active = false;
  FaultCost cost;
  std::map<Attribution, std::uint64_t> drop_counts;  // Without Attribution::kNone.
};

// The most relevant finding is first: see "Order of findings" in docs/operations/diagnosis.md.
std::vector<Finding> form_findings(std::vector<Symptom> symptoms, std::chrono::microseconds now);

}  // namespace tfb
