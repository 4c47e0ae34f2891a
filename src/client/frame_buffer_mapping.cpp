#include "client/frame_buffer_mapping.h"

namespace tfb {

FrameBufferMapping::FrameBufferMapping(const std::filesystem::path& data_directory, int flags,
                                       Duration timeout)
    : path_(absolute(data_directory / kFrameBufferName)), flags_(flags) {
  open_buffer(timeout);
}

bool FrameBufferMapping::try_open(TimePoint deadline) {
  try {
    open_buffer(deadline - std::chrono::steady_clock::now());
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::timed_out) throw;
  }
  return file_.has_value();
}

bool FrameBufferMapping::close_if_resized(Use use) {
  if (!file_->is_deleted()) return false;
  try {
    if (use != Use::kNone || layout_->is_resized->load() == 0) check_buffer_is_current(*file_);
  } catch (const std::runtime_error&) {
    if (use == Use::kContent) throw;
    deletion_error_ = std::current_exception();
  }
  file_->close_file();
  closed_files_.push_back(std::move(*file_));
  file_.reset();
  if (deletion_error_) std::rethrow_exception(deletion_error_);
  return true;
}

void FrameBufferMapping::open_buffer(Duration timeout) {
  if (file_) return;
  if (deletion_error_) std::rethrow_exception(deletion_error_);
  MappedFile file =
      wait_for_buffer(path_, kFrameBufferFormat, flags_, timeout, nullptr, kFixedSlotsVersion);
  layout_.emplace(file);
  file_.emplace(std::move(file));
}

}  // namespace tfb
