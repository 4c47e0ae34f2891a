#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "protocol/history_summary.h"

namespace tfb {

// Writes the payload to a synced file in the subdirectory `quarantine`, and returns its path.
// Throws std::system_error.
std::filesystem::path write_quarantined_piece(const std::filesystem::path& data_directory,
                                              const FrameIdentity& frame,
                                              std::span<const ByteView> segments);

}  // namespace tfb
