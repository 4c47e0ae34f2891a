// P4 for receivers with buffer_bytes, from the views and from the writes to the region.
#pragma once

#include "protocol/messages.h"

namespace tfb::simulation {

// The log gives each frame that it has assigned its own bytes.
void check_listed_extents(const ReceiverView& view, std::uint64_t buffer_bytes);
// `used_extents` are those of the frames that are building, or sealed and not released.
void check_built_extent(const Assembly& assembly, const std::vector<Extent>& used_extents,
                        std::uint64_t buffer_bytes);

}  // namespace tfb::simulation
