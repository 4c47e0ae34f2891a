#include "extent_checker.h"

#include "cluster_context.h"

namespace tfb::simulation {

namespace {

bool have_common_byte(Extent first, Extent second) {
  return first.size_bytes > 0 && second.size_bytes > 0 &&
         first.offset_bytes < second.offset_bytes + second.size_bytes &&
         second.offset_bytes < first.offset_bytes + first.size_bytes;
}

}  // namespace

void check_listed_extents(const ReceiverView& view, std::uint64_t buffer_bytes) {
  for (const ListedFrame& frame : view.frames) {
    if (frame.is_saved && frame.extent.is_empty()) continue;
    require_property(!frame.extent.is_empty() && frame.extent.size_bytes >= frame.frame_bytes &&
                         frame.extent.get_end() <= buffer_bytes,
                     "P4: the log has no extent for the {} bytes of {}", frame.frame_bytes,
                     frame.key);
    for (const ListedFrame& other : view.frames) {
      require_property(&other == &frame || !have_common_byte(frame.extent, other.extent),
                       "P4: the log's extents of {} and {} overlap", frame.key, other.key);
    }
  }
}

void check_built_extent(const Assembly& assembly, const std::vector<Extent>& used_extents,
                        std::uint64_t buffer_bytes) {
  require_property(assembly.extent.size_bytes >= assembly.frame_bytes &&
                       assembly.extent.get_end() <= buffer_bytes,
                   "P4: {} is built beyond its extent or the buffer", assembly.key);
  for (const Extent extent : used_extents) {
    require_property(!have_common_byte(assembly.extent, extent),
                     "P4: {} overwrites an unreleased frame at offset {}", assembly.key,
                     extent.offset_bytes);
  }
}

}  // namespace tfb::simulation
