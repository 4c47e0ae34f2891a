// Operations of a sender on its piece buffer as a whole.
#pragma once

#include <functional>
#include <vector>

#include "protocol/ids.h"
#include "shm/piece_layout.h"

namespace tfb {

// The kernel can keep an exited process's mappings, and with them its locks, after waitpid has
// returned. A successor waits this long. See journal/bugs/lock-outlives-process.md.
inline constexpr Duration kPredecessorLockTimeout = 1s;
inline constexpr Duration kLockRetryPeriod = 2ms;

struct Publication {
  std::uint64_t sequence = 0;
  std::uint32_t index = 0;  // Of the descriptor.
};

// Returns the newest first.
std::vector<Publication> find_unreleased_pieces(const PieceLayout& layout);

// Opens the buffer, after creating, upgrading or replacing it if necessary. Throws
// std::runtime_error if that would lose a piece, or an event that the producer has not polled.
MappedFile open_piece_buffer(const std::filesystem::path& path, PieceDimensions dimensions);

// Makes the producer fail instead of publishing or polling, until a sender opens this buffer again.
// Returns false if the producer is paused inside such a call, which may still change a descriptor.
bool announce_replacement(const MappedFile& file);

// Frees the region's space if the file is deleted and holds no piece, and if no producer or sender
// has it open through another descriptor. A readout's forked child may still have it mapped.
void free_unused_region(const MappedFile& file) noexcept;

// True if the unreleased pieces have no space beside the deleted file, which a readout has open.
bool is_restoration_blocked(const MappedFile& deleted_file);

// Creates a deleted buffer again, with its unreleased pieces. If is_restoration_blocked, the
// readout's mapping loses its content.
void restore_piece_buffer(const MappedFile& deleted_file);

// Repeats `step` while it throws std::system_error: an exit would lose a deleted file's pieces.
void repeat_restoration_step(const std::function<void()>& step);

}  // namespace tfb
