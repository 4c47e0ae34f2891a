#pragma once

#include "protocol/registration.h"

namespace tfb {

// A run, independent of any log's sender list.
struct RunDescriptor {
  // True if `run` has senders, ascending, and each has a name of its own.
  bool has_sender_names() const;

  RunInfo run;  // Its sets have the piece ids: the sender ids while the run was active.
  // Indexed by piece id. In a run from format version 3 or earlier, a name may be empty.
  std::vector<std::string> sender_names;
};

// The descriptors of a log's runs. Runs with equal sender names share their list.
struct RunHistory {
  struct Entry {
    // A receiver's copy has shown the run's id and run_uid, and nothing else is known yet.
    bool is_reserved() const { return is_restored && run.senders.empty() && run.end_frame_id; }

    RunInfo run;
    std::size_t list_index = 0;  // In sender_lists.
    bool is_restored = false;    // As in RunChanged.
    bool is_automatic = false;   // As in RunContinued.
  };

  bool is_consistent() const;
  const Entry* find_entry(RunId run_id) const;
  std::optional<RunDescriptor> find_descriptor(RunId run_id) const;
  RunDescriptor get_descriptor(const Entry& entry) const {
    return {entry.run, sender_lists.at(entry.list_index)};
  }
  // Returns 0 for an unknown run.
  RunUid get_run_uid(RunId run_id) const;

  // Replaces the descriptor of a known run.
  void record_descriptor(const RunDescriptor& descriptor, bool is_restored = false);
  // Replaces the descriptor of a known run, and keeps the flags of its entry.
  void record_sender_change(const RunDescriptor& descriptor);
  // Takes only the state and the range of `run`. Returns false if it is unknown.
  bool record_change(const RunInfo& run);
  template <typename Predicate>
  void remove_runs(const Predicate& is_removed) {
    if (std::erase_if(entries, [&](const Entry& entry) { return is_removed(entry.run.run_id); })) {
      remove_unused_lists();
    }
  }
  void remove_unused_lists();

  std::vector<Entry> entries;  // In the order of their starts.
  std::vector<std::vector<std::string>> sender_lists;
};

}  // namespace tfb
