// Operations of a receiver on its frame buffer as a whole.
#pragma once

#include "shm/frame_layout.h"

namespace tfb {

// Opens the buffer, after creating, upgrading or replacing it if necessary. A buffer with frames is
// kept while its tables have min_piece_count entries. A replacement has the frames and the releases
// of the old file. Throws std::runtime_error if it would lose one.
MappedFile open_frame_buffer(const std::filesystem::path& path, FrameDimensions dimensions,
                             std::uint32_t min_piece_count);

// Frees the space of the slots that no worker holds, also while clients have the file mapped. They
// then read as zeros. It does nothing on a file system without holes.
void free_unused_slots(const MappedFile& deleted_file);

}  // namespace tfb
