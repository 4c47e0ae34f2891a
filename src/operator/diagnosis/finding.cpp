#include "operator/diagnosis/finding.h"

#include <algorithm>
#include <set>
#include <utility>

#include "operator/reports/drop_report.h"

namespace tfb {
namespace {

using std::chrono::microseconds;

constexpr microseconds kIncidentGap = 2500ms;
constexpr microseconds kRecentTime = 15s;
constexpr microseconds kMaxNormalFullTime = 10s;
constexpr microseconds kBriefTime = 700ms;

bool has_data_loss(const Finding& finding) {
  return finding.cost.drop_count + finding.cost.unreconstructed_count > 0;
}

// A symptom from before a clock step back can end after `now`.
bool is_ongoing(const Symptom& symptom, microseconds now) {
  return symptom.is_active ||
         (symptom.cost.drop_count > 0 && abs(now - symptom.end_time) < kActiveDropTime);
}

void add_symptom(Finding& finding, const Symptom& symptom, microseconds now) {
  for (const NodeId node : symptom.nodes) finding.nodes[node] += symptom.cost;
  for (const NodeId peer : symptom.peers) finding.peers[peer] += symptom.cost;
  finding.cost += symptom.cost;
  if (symptom.attribution != Attribution::kNone)
    finding.drop_counts[symptom.attribution] += symptom.cost.drop_count;
  finding.latest_symptom_time = symptom.start_time;
  finding.end_time = std::max(finding.end_time, symptom.end_time);
  finding.max_symptom_duration =
      std::max(finding.max_symptom_duration, symptom.end_time - symptom.start_time);
  finding.is_active |= is_ongoing(symptom, now);
  finding.start_time =
      std::min(finding.start_time, symptom.onset_time.value_or(symptom.start_time));
}

// A node that fails long after the others begins a new finding, although they are still down.
bool continues_finding(const Finding& finding, const Symptom& symptom) {
  const auto is_known = [&](NodeId node) { return finding.nodes.contains(node); };
  const bool has_known_nodes = std::all_of(symptom.nodes.begin(), symptom.nodes.end(), is_known);
  const bool is_farm_wide = finding.cause == FaultCause::kNoFreeSlot;
  return symptom.start_time - kIncidentGap <=
         (has_known_nodes || is_farm_wide ? finding.end_time : finding.latest_symptom_time);
}

// What a healthy cluster shows under load: a moment's silence, a backlog, a full receiver.
bool is_minor(const Finding& finding) {
  if (has_data_loss(finding)) return false;
  switch (finding.cause) {
    case FaultCause::kNoFreeSlot:
      return finding.max_symptom_duration < kMaxNormalFullTime;
    case FaultCause::kAutoExcluded:
    case FaultCause::kFallingBehind:
    case FaultCause::kLeaderChanged:
      return true;
    case FaultCause::kReplicaUnreachable:
    case FaultCause::kSenderSilent:
    case FaultCause::kReceiverSilent:
    case FaultCause::kLeaderPath:
    case FaultCause::kBrokenPath:
    case FaultCause::kSlowTransfer:
    case FaultCause::kMissingPieces:
      return !finding.is_active && finding.end_time - finding.start_time < kBriefTime;
    default:
      return false;
  }
}

// A moment's silence or lateness of one node must not join the finding of another that drops
// frames.
auto make_incidental_test(const std::vector<Symptom>& symptoms) {
  std::map<FaultCause, std::set<NodeId>> dropping_nodes;
  for (const Symptom& symptom : symptoms) {
    if (symptom.cost.drop_count == 0 || symptom.nodes.empty()) continue;
    dropping_nodes[symptom.cause].insert(symptom.nodes.begin(), symptom.nodes.end());
  }
  return [dropping_nodes](const Symptom& symptom) {
    const auto nodes = dropping_nodes.find(symptom.cause);
    return nodes != dropping_nodes.end() && symptom.cost.drop_count == 0 &&
           symptom.end_time - symptom.start_time < kBriefTime &&
           std::ranges::none_of(symptom.nodes,
                                [&](NodeId node) { return nodes->second.contains(node); });
  };
}

// A node that has recovered must not stay in the active finding of those that failed with it.
auto make_recovery_test(const std::vector<Symptom>& symptoms, microseconds now) {
  std::map<FaultCause, std::set<NodeId>> faulty_nodes;
  for (const Symptom& symptom : symptoms) {
    if (!is_ongoing(symptom, now) || symptom.cause == FaultCause::kNoFreeSlot) continue;
    faulty_nodes[symptom.cause].insert(symptom.nodes.begin(), symptom.nodes.end());
  }
  return [faulty_nodes](const Symptom& symptom) {
    const auto nodes = faulty_nodes.find(symptom.cause);
    return nodes != faulty_nodes.end() && !std::ranges::all_of(symptom.nodes, [&](NodeId node) {
             return nodes->second.contains(node);
           });
  };
}

void sort_findings(std::vector<Finding>& findings, microseconds now) {
  const auto get_class = [&](const Finding& finding) {
    return std::pair(!finding.is_active && now - finding.end_time > kRecentTime, is_minor(finding));
  };
  std::stable_sort(findings.begin(), findings.end(),
                   [&](const Finding& left, const Finding& right) {
                     return std::pair(get_class(left), -left.latest_symptom_time) <
                            std::pair(get_class(right), -right.latest_symptom_time);
                   });
  for (auto first = findings.begin(); first != findings.end();) {
    const auto end = std::find_if(first, findings.end(), [&](const Finding& finding) {
      return get_class(finding) != get_class(*first) ||
             first->latest_symptom_time - finding.latest_symptom_time > kIncidentGap;
    });
    std::stable_sort(first, end, [](const Finding& left, const Finding& right) {
      return std::pair(left.cause, !left.is_active) < std::pair(right.cause, !right.is_active);
    });
    first = end;
  }
}

}  // namespace

std::vector<Finding> form_findings(std::vector<Symptom> symptoms, microseconds now) {
  const auto is_incidental = make_incidental_test(symptoms);
  const auto has_recovered_node = make_recovery_test(symptoms, now);
  const auto get_group = [&](const Symptom& symptom) {
    return std::tuple(symptom.cause, is_incidental(symptom), has_recovered_node(symptom));
  };
  std::ranges::stable_sort(symptoms, {}, [&](const Symptom& symptom) {
    return std::pair(get_group(symptom), symptom.start_time);
  });
  std::vector<Finding> findings;
  const Symptom* previous = nullptr;
  for (const Symptom& symptom : symptoms) {
    if (previous == nullptr || get_group(*previous) != get_group(symptom) ||
        !continues_finding(findings.back(), symptom)) {
      findings.push_back({.cause = symptom.cause, .start_time = symptom.start_time});
    }
    previous = &symptom;
    add_symptom(findings.back(), symptom, now);
  }
  // What many broken paths have in common is the end with fewer nodes.
  for (Finding& finding : findings) {
    if (finding.cause == FaultCause::kBrokenPath && !finding.peers.empty() &&
        finding.peers.size() < finding.nodes.size()) {
      finding.nodes.swap(finding.peers);
    }
  }
  sort_findings(findings, now);
  return findings;
}

}  // namespace tfb
