// Runs the blocking operations of a FrameStore off the event loop.
#pragma once

#include "net/event_loop.h"
#include "net/job_pool.h"
#include "shm/frame_store.h"

namespace tfb {

// Callbacks run on the loop, which must not run after this object's destruction.
class SlotWriter {
 public:
  using Callback = std::function<void()>;

  SlotWriter(EventLoop& loop, const FrameStore& store, std::uint32_t slot_count,
             std::filesystem::path quarantine_directory, Duration retry_period = 5s);

  // Calls back within this call if the store needs no sync. A failed sync is thrown from the loop:
  // the kernel may have discarded the pages, so a retry would prove nothing.
  void sync_slot(SlotIndex slot_index, Callback on_synced);
  // Retries until the file is written, for example until the disk has space. The slot and the
  // senders keep the frame meanwhile.
  // It writes no slot that has a wrong checksum, and calls `on_corrupt` instead.
  void quarantine_slot(SlotIndex slot_index, Callback on_written, Callback on_corrupt);
  // No callback or retry follows. It does nothing unless a quarantine is in progress.
  void cancel_quarantine(SlotIndex slot_index) { quarantines_[slot_index].reset(); }
  // Calls one of the two, unless cancel_verification comes first.
  void verify_slot(SlotIndex slot_index, Callback on_intact, Callback on_corrupt);
  void cancel_verification(SlotIndex slot_index) { verifications_[slot_index].reset(); }

 private:
  struct Quarantine {
    Quarantine(SlotWriter& writer, SlotIndex slot_index, Callback callback);
    Callback on_written;
    Callback on_corrupt;
    Timer retry_timer;
  };

  void write_quarantine(SlotIndex slot_index);

  EventLoop& loop_;
  const FrameStore& store_;
  const std::filesystem::path quarantine_directory_;
  Duration retry_period_;
  std::vector<std::shared_ptr<Quarantine>> quarantines_;  // Indexed by SlotIndex.
  // The same. Each has the callbacks for an intact and for a corrupt slot.
  std::vector<std::shared_ptr<std::pair<Callback, Callback>>> verifications_;
  JobPool jobs_;
};

}  // namespace tfb
