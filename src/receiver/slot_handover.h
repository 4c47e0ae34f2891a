#pragma once

#include "receiver/frame_builder.h"
#include "receiver/frame_deliverer.h"

namespace tfb {

// Keeps the frames of a superseded process until their owner has them.
class SlotHandover {
 public:
  SlotHandover(SlotTable& table, FrameBuilder& builder, FrameDeliverer& deliverer)
      : table_(table), builder_(builder), deliverer_(deliverer) {}

  // From now on, the process builds and offers nothing, except by apply_reply.
  void begin_handover();
  bool is_active() const { return is_active_; }
  // Keeps only the reply's frames listed, and delivers those of which this is the last copy. The
  // copy of a lost frame becomes a file.
  // With `may_lack_frames`, the log has lost decisions since this process's last view.
  void apply_reply(const HandoverReply& reply, bool may_lack_frames);
  // Call it before apply_reply. Fetches the reply's unlisted backups from `own_source` into slots,
  // and removes those from `reply.backups` that a slot has, or that fit in none.
  void load_backups(HandoverReply& reply, const CopySource& own_source);
  // The frames that their owner may still lack.
  std::vector<SlotReport> list_required_slots() const;
  // Those of workers that are not hung.
  std::vector<FrameKey> list_held_frames(const WorkerWatchdog& watchdog, TimePoint now) const;

 private:
  void clear_slot(SlotIndex slot_index);
  // Returns false if the backup is needed no longer.
  bool load_backup(const ListedFrame& backup);

  SlotTable& table_;
  FrameBuilder& builder_;
  FrameDeliverer& deliverer_;
  bool is_active_ = false;
};

}  // namespace tfb
