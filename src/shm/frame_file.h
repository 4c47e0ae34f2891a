// Operations of a receiver on its frame buffer as a whole.
#pragma once

#include "shm/frame_layout.h"

namespace tfb {

// Opens the buffer, after creating, upgrading or replacing it if necessary. A buffer with frames is
// kept while its tables have min_piece_count entries. A replacement has the frames and the releases
// of the old file. Throws std::runtime_error if it would lose one.
MappedFile open_frame_buffer(const std::filesystem::path& path, FrameDimensions dimensions,
                             std::uint32_t min_piece_count);

}  // namespace tfb
