#pragma once

#include "scheduler/distribution/decision_stream.h"
#include "scheduler/distribution/drop_meter.h"
#include "scheduler/distribution/frame_histograms.h"
#include "scheduler/distribution/rate_meter.h"
#include "scheduler/distribution/view_filter.h"
#include "scheduler/distribution/view_publisher.h"
#include "scheduler/health/farm_monitor.h"
#include "scheduler/state/state_slices.h"

namespace tfb {

// Applies committed log entries to the ClusterState, and passes their effects to everything that
// follows it: the senders' stream, the receivers' views, the rates and the ledger.
class CommittedState {
 public:
  CommittedState(FarmMonitor& farm, const Timing& timing, ReplicaOutput& output);

  // `is_serving` is whether the nodes learn of the entry from this replica now. This method and
  // restore_snapshot throw std::runtime_error for another format version.
  void apply_entry(ByteView bytes, bool is_serving, TimePoint now);
  // These are as in ReplicatedApplication.
  Bytes create_snapshot();
  bool extend_snapshot(Bytes& snapshot);
  void restore_snapshot(ByteView snapshot);
  // About twice the time measured on a busy machine; see journal/consensus-elections.md.
  Duration estimate_term_start_time() const {
    return 3us * (state_.receivers.size() + state_.frames.size());
  }
  // The same for the first slice of a snapshot, which copies the receivers' lists of frames.
  Duration estimate_snapshot_start_time() const {
    return 3us * state_.receivers.size() + 30ns * state_.frames.size();
  }
  void advance_time(TimePoint now, std::chrono::microseconds unix_time);
  // Call for each report that the FarmMonitor has stored.
  void record_report(const ReceiverReport& report, TimePoint now);

  const ClusterState& get_state() const { return state_; }
  DecisionStream& get_stream() { return stream_; }
  const DecisionStream& get_stream() const { return stream_; }
  ViewFilter& get_view_filter() { return view_filter_; }
  const ViewFilter& get_view_filter() const { return view_filter_; }
  ViewPublisher& get_views() { return views_; }
  const ViewPublisher& get_views() const { return views_; }
  const DropMeter& get_drops() const { return drops_; }
  const RateMeter::Reading& get_rates() const { return meter_.get_reading(); }
  const auto& get_run_rates() const { return meter_.get_run_readings(); }
  const FrameHistograms& get_histograms() const { return histograms_; }

 private:
  void forget_receiver(ReceiverId receiver_id);

  FarmMonitor& farm_;
  ReplicaOutput& output_;
  ClusterState state_;
  std::optional<StateEncoder> snapshot_encoder_;
  DecisionStream stream_;
  ViewFilter view_filter_{state_, farm_};
  ViewPublisher views_;
  RateMeter meter_;
  FrameHistograms histograms_ = create_frame_histograms();
  DropMeter drops_;
  bool has_unmetered_drops_ = false;
};

ClusterState decode_snapshot(ByteView snapshot);
CommandBatch decode_entry(ByteView entry);
// Advances a copy of the state by log entries that may be uncommitted.
Effects apply_to_copy(ClusterState& state, ByteView entry);
void apply_without_effects(ClusterState& state, std::span<const ByteView> entries);

}  // namespace tfb
