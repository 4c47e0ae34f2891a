#pragma once

#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "protocol/messages.h"

namespace tfb {

inline std::uint64_t compute_sender_list_checksum(const std::vector<std::string>& sender_names) {
  return compute_checksum(encode(sender_names));
}

// The sender list of a sender's cluster file, and the runs that have started with that list.
// A journal segment stores them as Decisions at position 0, which are never replayed.
struct ListedRuns {
  void follow_snapshot(const SenderSnapshot& snapshot) {
    if (snapshot.sender_list_checksum != compute_sender_list_checksum(sender_names)) return;
    run_ids.insert(snapshot.listed_run_ids.begin(), snapshot.listed_run_ids.end());
  }

  void follow_decisions(const Decisions& decisions) {
    for (const LedgerEvent& event : decisions.events) {
      if (const auto* list = std::get_if<SendersListed>(&event)) {
        sender_names.clear();
        for (const auto& [sender_id, name] : list->senders) sender_names.push_back(name);
      }
      const auto* change = std::get_if<RunChanged>(&event);
      if (change != nullptr && change->run.state == RunState::kRunning)
        run_ids.insert(change->run.run_id);
    }
  }

  Decisions create_decisions() const {
    SendersListed list;
    for (const std::string& name : sender_names) {
      list.senders.push_back({static_cast<SenderId>(list.senders.size()), name});
    }
    Decisions decisions{.position = 0, .events = {std::move(list)}};
    for (const RunId run_id : run_ids) {
      decisions.events.emplace_back(RunChanged{{.run_id = run_id, .state = RunState::kRunning}});
    }
    return decisions;
  }

  std::vector<std::string> sender_names;  // Empty if unknown.
  std::set<RunId> run_ids;
};

inline ListedRuns read_listed_runs(const JournalSegment& segment) {
  ListedRuns runs;
  Decoder decoder(segment.decisions, segment.checkpoint.format_version);
  for (Decisions decisions; decoder.read_value(decisions);) {
    if (decisions.position == 0 || decisions.position > segment.checkpoint.position)
      runs.follow_decisions(decisions);
  }
  return runs;
}

}  // namespace tfb
