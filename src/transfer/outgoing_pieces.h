// A sender's transfers between start_transfer and their end, by attempt.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "transfer/chunk_writer.h"

namespace tfb {

struct OutgoingPiece {
  PieceSource source;
  ReceiverId receiver_id{};
  bool is_open = true;
  bool was_begun = false;  // On any connection.
};

// Consecutive attempts share one array, so a group costs one allocation and one lookup per visit.
class OutgoingPieces {
 public:
  // Returns false, and changes nothing, if the attempt is open already.
  bool add_piece(AttemptId attempt, const OutgoingPiece& piece);
  // Null unless the attempt is open. It is valid until the next add_piece or remove_piece.
  OutgoingPiece* find_piece(AttemptId attempt);
  // For an open attempt.
  void remove_piece(AttemptId attempt);

 private:
  struct Block {
    boost::container::small_vector<OutgoingPiece, 1> pieces;
    std::size_t open_count = 0;
  };
  using Blocks = std::map<LogPosition, Block>;  // By first attempt.

  // Also finds a piece that was removed from an open block, and selects that block.
  OutgoingPiece* find_entry(AttemptId attempt);

  Blocks blocks_;
  Blocks::iterator selected_block_ = blocks_.end();
};

}  // namespace tfb
