#include "upgrade/version3_sender_journal.h"

#include <set>
#include <utility>

#include "base/codec.h"

namespace tfb {
namespace version3 {

struct OwnedFrame {
  ReceiverId receiver_id{};
  std::uint64_t payload_bytes = 0;
  std::uint64_t frame_bytes = 0;
};

// A segment's first record. Each other has encoded Decisions.
struct JournalCheckpoint {
  static constexpr std::size_t kVersion2FieldCount = 3;

  LogPosition position = 0;
  RunInfo run;
  OutcomeRanges outcomes;
  std::uint32_t format_version = 2;
  RunId open_run_id = 0;
  RunCatalog run_catalog;
  std::vector<RunInfo> earlier_runs;
  std::map<FrameKey, OwnedFrame> unreleased_frames;  // The lowest 4,096.
  bool is_end_provisional = false;
};

}  // namespace version3

namespace {

// Decisions at position 0 have the sender list, and the runs that have started with it.
std::set<RunId> read_listed_runs(const Decisions& decisions,
                                 std::vector<std::string>& sender_names) {
  std::set<RunId> run_ids;
  for (const LedgerEvent& event : decisions.events) {
    if (const auto* change = std::get_if<RunChanged>(&event)) run_ids.insert(change->run.run_id);
    if (const auto* list = std::get_if<SendersListed>(&event)) {
      for (const ListedSender& sender : list->senders) sender_names.push_back(sender.name);
    }
  }
  return run_ids;
}

HistorySummary convert_checkpoint(version3::JournalCheckpoint checkpoint,
                                  const Decisions& listing) {
  HistorySummary summary{.position = checkpoint.position,
                         .run_catalog = std::move(checkpoint.run_catalog),

                         .outcomes = {std::move(checkpoint.outcomes)}};
  if (checkpoint.open_run_id != 0) summary.open_run_ids = {checkpoint.open_run_id};
  if (checkpoint.is_end_provisional) summary.provisional_run_ids = {checkpoint.run.run_id};
  const std::set<RunId> listed_run_ids = read_listed_runs(listing, summary.sender_names);
  if (checkpoint.run.run_id != 0) checkpoint.earlier_runs.push_back(checkpoint.run);
  for (const RunInfo& run : checkpoint.earlier_runs) {
    RunDescriptor descriptor{run};
    if (listed_run_ids.contains(run.run_id)) descriptor.sender_names = summary.sender_names;
    summary.runs.record_descriptor(descriptor);
  }
  for (const auto& [key, frame] : checkpoint.unreleased_frames) {
    summary.unreleased_frames[key] = {.payload_bytes = frame.payload_bytes,
                                      .frame_bytes = frame.frame_bytes,
                                      .save_position = checkpoint.position};
  }
  return summary;
}

// A checkpoint has no releases, and one of version 2 no earlier runs or frames either.
void add_previous_segment(const HistorySummary& previous, std::uint32_t format_version,
                          HistorySummary& summary) {
  if (!previous.get_point().is_comparable_to(summary.get_point())) return;
  summary.releases = previous.releases;
  if (format_version > 2) return;
  summary.unreleased_frames = previous.unreleased_frames;
  const RunHistory latest = std::exchange(summary.runs, previous.runs);
  for (const RunHistory::Entry& entry : latest.entries) summary.runs.record_descriptor({entry.run});
}

}  // namespace

std::optional<HistorySummary> read_version3_segment(const RecordJournal::Segment& records,
                                                    const HistorySummary& previous,
                                                    const std::vector<std::string>& sender_names) {
  auto checkpoint = decode<version3::JournalCheckpoint>(records.front(), 3);
  if (!checkpoint || checkpoint->format_version != 3)
    checkpoint = decode<version3::JournalCheckpoint>(records.front(), 2);
  if (!checkpoint) return std::nullopt;
  std::map<LogPosition, Decisions> decisions_by_position;
  for (const ByteView record : std::span(records).subspan(1)) {
    Decoder decoder(record, checkpoint->format_version);
    for (Decisions decisions; decoder.read_value(decisions);)
      decisions_by_position[decisions.position] = decisions;
  }
  HistorySummary summary = convert_checkpoint(*checkpoint, decisions_by_position[0]);
  if (!summary.is_consistent()) return std::nullopt;
  add_previous_segment(previous, checkpoint->format_version, summary);
  for (const auto& [position, decisions] : decisions_by_position)
    summary.apply_decisions(decisions);
  // No sender of an active run can change its position in the cluster file.
  for (const RunHistory::Entry& entry : std::vector(summary.runs.entries)) {
    if (entry.run.is_active() && !summary.runs.get_descriptor(entry).has_sender_names()) {
      summary.runs.record_descriptor({entry.run, sender_names});
    }
  }
  return summary;
}

}  // namespace tfb
