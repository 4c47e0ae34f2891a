#pragma once

#include "base/codec.h"
#include "base/record_journal.h"
#include "protocol/messages.h"

namespace tfb {

// The latest view that a receiver has acted on. Record each before acting on it.
class ViewJournal {
 public:
  explicit ViewJournal(std::span<std::uint8_t> memory) : records_(memory) {
    for (const RecordJournal::Segment& records : records_.read_segments()) {
      knowledge_ = decode<NodeKnowledge>(records.front()).value_or(knowledge_);
    }
    knowledge_.is_stored = true;
  }

  void record_view(const ReceiverView& view) {
    knowledge_ = {view.position};
    for (const ListedFrame& frame : view.frames) {
      knowledge_.frames.push_back({frame.key, frame.is_saved, frame.frame_bytes});
    }
    records_.begin_segment(encode(knowledge_));
  }

  const NodeKnowledge& get_knowledge() const { return knowledge_; }

 private:
  RecordJournal records_;
  NodeKnowledge knowledge_;
};

}  // namespace tfb
