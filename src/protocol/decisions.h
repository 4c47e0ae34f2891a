// The decision stream's unit, which a sender also stores in its journal. Stored format.
#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/ledger_record.h"
#include "protocol/lineage.h"

namespace tfb {

struct EpochChange {
  LogPoint previous_point;  // The last of the previous epoch.
  EpochId epoch_id{};
};

// FrameAssigned for unsaved frames with consecutive ids and consecutive attempts.
struct AssignmentRange {
  static constexpr bool kIsPositional = true;

  struct Frame {
    static constexpr bool kIsPositional = true;

    std::uint64_t frame_bytes = 0;
    std::uint64_t padding_bytes = 0;  // frame_bytes - payload_bytes, modulo 2^64.
  };

  AttemptId first_attempt{};
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::vector<Frame> frames;
};

// FrameSaved without is_copy, for consecutive ids.
struct SaveRange {
  static constexpr bool kIsPositional = true;

  struct Frame {
    static constexpr bool kIsPositional = true;

    std::uint64_t payload_bytes = 0;
    FrameDigest frame_digest{};
  };

  std::vector<Frame> frames;
};

// FrameReleased with one result.
struct ReleaseRange {
  static constexpr bool kIsPositional = true;

  std::uint64_t frame_bits = 0;  // Bit i stands for the id first_key.frame_id + i.
  ReleaseResult result{};
};

// Adjacent events of one kind, without the fields that no sender reads.
struct EventRange {
  static constexpr bool kIsPositional = true;

  std::size_t event_index = 0;  // It precedes this element of Decisions::events.
  FrameKey first_key;
  std::variant<AssignmentRange, SaveRange, ReleaseRange> content;
};

// The events of one log entry that concern the senders.
struct Decisions {
  static constexpr std::size_t kVersion2FieldCount = 2;
  static constexpr std::size_t kVersion3FieldCount = 3;

  // Adds `event` to `ranges` if one can express it, and otherwise to `events`.
  void append_event(const LedgerEvent& event);
  // Calls `visit` with each event of `events` and `ranges`, in the log's order. The argument is an
  // alternative of LedgerEvent. Adjacent releases may be in another order.
  template <typename Visitor>
  void visit_events(const Visitor& visit) const;

  LogPosition position = 0;  // After the entry.
  std::vector<LedgerEvent> events;
  RunId version3_open_run_id = 0;  // That version has no open_run_ids.
  std::optional<EpochChange> epoch_change;
  std::vector<EventRange> ranges;
  std::vector<RunId> open_run_ids;  // The runs whose start is open, which no event shows.
};

template <typename Visitor>
void visit_range(FrameKey key, const AssignmentRange& range, const Visitor& visit) {
  FrameAssigned assignment{key, range.first_attempt, range.receiver_id, range.incarnation};
  for (const AssignmentRange::Frame& frame : range.frames) {
    assignment.frame_bytes = frame.frame_bytes;
    assignment.payload_bytes = frame.frame_bytes - frame.padding_bytes;
    visit(std::as_const(assignment));
    ++assignment.key.frame_id;
    assignment.attempt = AttemptId{to_integer(assignment.attempt) + 1};
  }
}

template <typename Visitor>
void visit_range(FrameKey key, const SaveRange& range, const Visitor& visit) {
  FrameSaved save{key};
  for (const SaveRange::Frame& frame : range.frames) {
    save.payload_bytes = frame.payload_bytes;
    save.frame_digest = frame.frame_digest;
    visit(std::as_const(save));
    ++save.key.frame_id;
  }
}

template <typename Visitor>
void visit_range(FrameKey key, const ReleaseRange& range, const Visitor& visit) {
  FrameReleased release{.key = key, .result = range.result};
  for (std::uint64_t bits = range.frame_bits; bits != 0; bits &= bits - 1) {
    release.key.frame_id = key.frame_id + static_cast<FrameId>(std::countr_zero(bits));
    visit(std::as_const(release));
  }
}

template <typename Visitor>
void Decisions::visit_events(const Visitor& visit) const {
  std::size_t event_index = 0;
  const auto visit_events_before = [&](std::size_t end_index) {
    for (; event_index < std::min(end_index, events.size()); ++event_index)
      std::visit(visit, events[event_index]);
  };
  for (const EventRange& range : ranges) {
    visit_events_before(range.event_index);
    std::visit([&](const auto& content) { visit_range(range.first_key, content, visit); },
               range.content);
  }
  visit_events_before(events.size());
}

}  // namespace tfb
