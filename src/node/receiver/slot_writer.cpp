#include "node/receiver/slot_writer.h"

#include "base/log.h"

namespace tfb {

namespace {

constexpr std::uint32_t kMaxThreadCount = 64;

}  // namespace

SlotWriter::Quarantine::Quarantine(SlotWriter& writer, SlotIndex slot_index, Callback callback)
    : on_written(std::move(callback)),
      retry_timer(writer.loop_,
                  std::bind_front(&SlotWriter::write_quarantine, &writer, slot_index)) {}

SlotWriter::SlotWriter(EventLoop& loop, const FrameStore& store, std::uint32_t slot_count,
                       std::filesystem::path quarantine_directory, Duration retry_period)
    : loop_(loop),
      store_(store),
      quarantine_directory_(std::move(quarantine_directory)),
      retry_period_(retry_period),
      quarantines_(slot_count),
      verifications_(slot_count),
      jobs_(std::min(slot_count, kMaxThreadCount)) {}

void SlotWriter::sync_slot(SlotIndex slot_index, Callback on_synced) {
  if (!store_.is_sync_required()) return on_synced();
  jobs_.add_job([this, slot_index, on_synced = std::move(on_synced)] {
    try {
      store_.sync_slot(slot_index);
      loop_.get_task_queue()->post_task(on_synced);
    } catch (const std::system_error& error) {
      loop_.get_task_queue()->post_task([error] { throw error; });
    }
  });
}

void SlotWriter::quarantine_slot(SlotIndex slot_index, Callback on_written, Callback on_corrupt) {
  quarantines_[slot_index] = std::make_shared<Quarantine>(*this, slot_index, std::move(on_written));
  quarantines_[slot_index]->on_corrupt = std::move(on_corrupt);
  write_quarantine(slot_index);
}

void SlotWriter::verify_slot(SlotIndex slot_index, Callback on_intact, Callback on_corrupt) {
  verifications_[slot_index] =
      std::make_shared<std::pair<Callback, Callback>>(std::move(on_intact), std::move(on_corrupt));
  jobs_.add_job([this, slot_index, pending = std::weak_ptr(verifications_[slot_index])] {
    loop_.get_task_queue()->post_task([pending, is_intact = store_.is_slot_intact(slot_index)] {
      if (const auto callbacks = pending.lock())
        is_intact ? callbacks->first() : callbacks->second();
    });
  });
}

void SlotWriter::write_quarantine(SlotIndex slot_index) {
  jobs_.add_job([this, slot_index, pending = std::weak_ptr(quarantines_[slot_index])] {
    if (!store_.is_slot_intact(slot_index)) {
      return loop_.get_task_queue()->post_task([pending] {
        if (const auto quarantine = pending.lock()) quarantine->on_corrupt();
      });
    }
    bool is_written = false;
    try {
      log_error("frame_quarantined",
                {{"path", store_.quarantine_slot(slot_index, quarantine_directory_).string()}});
      is_written = true;
    } catch (const std::runtime_error& error) {
      log_error("quarantine_failed", {{"slot_index", slot_index}, {"cause", error.what()}});
    }
    loop_.get_task_queue()->post_task([this, pending, is_written] {
      const auto quarantine = pending.lock();
      if (!quarantine) return;
      is_written ? quarantine->on_written() : quarantine->retry_timer.set_timeout(retry_period_);
    });
  });
}

}  // namespace tfb
