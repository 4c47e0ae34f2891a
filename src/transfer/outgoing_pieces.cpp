#include "transfer/outgoing_pieces.h"

#include "transfer/pacing/frame_group.h"

namespace tfb {

bool OutgoingPieces::add_piece(AttemptId attempt, const OutgoingPiece& piece) {
  const auto last = blocks_.rbegin();
  if (last != blocks_.rend() && last->first + last->second.pieces.size() == to_integer(attempt) &&
      last->second.pieces.size() < kMaxPackedPieceCount &&
      last->second.pieces.front().receiver_id == piece.receiver_id) {
    last->second.pieces.reserve(kMaxPackedPieceCount);
    last->second.pieces.push_back(piece);
    ++last->second.open_count;
  } else if (OutgoingPiece* const entry = find_entry(attempt)) {
    if (entry->is_open) return false;
    *entry = piece;
    ++selected_block_->second.open_count;
  } else {
    blocks_.emplace(to_integer(attempt), Block{{piece}, 1});
  }
  return true;
}

OutgoingPiece* OutgoingPieces::find_piece(AttemptId attempt) {
  OutgoingPiece* const entry = find_entry(attempt);
  return entry != nullptr && entry->is_open ? entry : nullptr;
}

void OutgoingPieces::remove_piece(AttemptId attempt) {
  find_entry(attempt)->is_open = false;
  if (--selected_block_->second.open_count == 0) selected_block_ = blocks_.erase(selected_block_);
}

OutgoingPiece* OutgoingPieces::find_entry(AttemptId attempt) {
  const auto find_in_selected_block = [&]() -> OutgoingPiece* {
    if (selected_block_ == blocks_.end()) return nullptr;
    auto& pieces = selected_block_->second.pieces;
    const std::size_t index = to_integer(attempt) - selected_block_->first;
    return index < pieces.size() ? &pieces[index] : nullptr;
  };
  if (OutgoingPiece* const entry = find_in_selected_block()) return entry;
  const auto next = blocks_.upper_bound(to_integer(attempt));
  if (next == blocks_.begin()) return nullptr;
  selected_block_ = std::prev(next);
  return find_in_selected_block();
}

}  // namespace tfb
