#pragma once

#include <functional>

#include "emulator/piece_writer.h"
#include "emulator/program.h"
#include "emulator/readout_record.h"
#include "emulator/workload.h"
#include "tfb/piece_producer.h"

namespace tfb {

// Publishes one sender's pieces and records their events. Times count from time 0.
class Readout {
 public:
  // Waits for the sender's buffer, prepares its region, and opens the record.
  explicit Readout(const EmulatorOptions& options);

  // Gives up the pieces that were due before `time`.
  void skip_to_time(Duration time);
  void publish_due_pieces(Duration now);
  void record_events(const std::function<Duration()>& get_time);
  // Returns nullopt after the last piece.
  std::optional<Duration> get_next_due_time() const;
  PieceProducer& get_producer() { return producer_; }

 private:
  struct Tag;

  std::vector<double> compute_due_times_s() const;
  void inherit_pieces();
  PlannedFrame get_frame(std::uint32_t row) const;
  RecordedKind publish_row(std::uint32_t row, Duration now);
  bool publish_copy(const PlannedFrame& frame, const PieceContent& content, Tag tag);
  void record_event(const PieceEvent& event, Duration now);
  void record_release(Tag tag, Duration now);

  const Plan& plan_;
  std::uint32_t index_;
  bool supplies_checksum_;
  std::vector<PlannedEvent> stray_events_;
  PieceProducer producer_;
  std::unique_ptr<PieceWriter> writer_;
  ReadoutRecord record_;
  std::vector<std::uint32_t> pending_rows_;    // The row that is due first is last.
  std::vector<std::uint64_t> inherited_tags_;  // Sorted. Their outcomes may be recorded already.
};

// Never returns, except by an exception.
void run_readout(const EmulatorOptions& options);

}  // namespace tfb
