// A sender's HistorySummary travels in parts of bounded size, each in answer to a request.
#pragma once

#include <optional>

#include "protocol/history_summary.h"

namespace tfb {

// For part 0, the sender copies its present summary. The later parts are of that copy.
struct SummaryRequest {
  std::uint32_t part_index = 0;
};

struct SummaryPart {
  std::uint32_t part_index = 0;
  bool is_last = true;
  // Its frames add to those of the earlier parts. Only the last part has the other fields.
  HistorySummary summary;
};

// Asks for the pieces that may complete a frame whose save no sender has recorded.
struct SentPieceRequest {
  std::uint64_t request_id = 0;
  FrameKey first_key;
};

// A held piece that has been sent completely, and has no outcome.
struct SentPiece {
  FrameKey key;
  RunUid run_uid{};
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

struct SentPieceReply {
  std::uint64_t request_id = 0;
  std::string sender_name;
  std::vector<SentPiece> pieces;  // Ascending. More may follow only after kMaxPartFrameCount.
};

class SummarySplitter {
 public:
  explicit SummarySplitter(HistorySummary summary) : rest_(std::move(summary)) {}

  std::uint32_t get_next_part_index() const { return part_count_; }
  // Requires that no earlier part was the last.
  SummaryPart take_part();

 private:
  HistorySummary rest_;
  std::uint32_t part_count_ = 0;
};

class SummaryAssembler {
 public:
  std::uint32_t get_next_part_index() const { return part_count_; }
  // Requires the next part. Returns the summary after its last part, and then expects part 0.
  std::optional<HistorySummary> add_part(SummaryPart part);

 private:
  FrameMap<UnreleasedFrame> unreleased_frames_;
  FrameMap<std::uint64_t> assigned_frames_;
  std::uint32_t part_count_ = 0;
};

}  // namespace tfb
