// A sender machine: the production Sender with a simulated piece buffer and transport.
#pragma once

#include "cluster_context.h"
#include "sender/sender.h"

namespace tfb::simulation {

struct BufferedPiece {
  PublishedPiece piece;
  bool is_duplicate = false;  // The readout published this frame id before.
};

struct SenderDisk {
  std::map<PieceHandle, BufferedPiece> pieces;
  Bytes stored_state;
  Bytes journal = Bytes(64 << 10);
  Bytes outcome_journal = Bytes(16 << 10);
};

class SenderHost : public Host {
 public:
  SenderHost(ClusterContext& context, SenderId sender_id, std::string_view name_suffix = "");

  void wipe_disk() override { replace_disk({}); }
  void restore_disk_copy() override { replace_disk(disk_copy_); }
  void save_disk_copy() override { disk_copy_ = disk_; }

  SenderProfile get_profile() const;
  bool is_registered() const;
  const std::map<PieceHandle, BufferedPiece>& get_pieces() const { return disk_.pieces; }

  // The readout's side of the buffer. It works while the sender process is down.
  void publish_piece(FrameKey key, PieceKind kind, std::uint64_t size_bytes);
  void publish_overflow_range(FrameKey key);
  // From now on another machine may register with this name, and it lacks this buffer.
  void expect_duplicate();

  std::uint32_t readout_stop_count = 0;  // Nothing is published while it is positive.

 private:
  friend class SenderProcess;

  std::unique_ptr<Process> create_process() override;
  void handle_power_loss() override;
  void replace_disk(SenderDisk disk);
  PieceHandle allocate_handle();
  FrameKey stamp_key(FrameKey key) const;
  void check_outcome(const BufferedPiece& buffered, Outcome outcome);
  void check_release(const BufferedPiece& buffered, Outcome outcome) const;

  ClusterContext& context_;
  SenderId sender_id_;
  SenderDisk disk_;
  SenderDisk disk_copy_;
  std::uint64_t published_count_ = 0;
  std::uint64_t handle_count_ = 0;
  std::vector<PieceHandle> free_handles_;
  std::vector<PieceHandle> unread_handles_;
  std::vector<FrameKey> unread_overflows_;
  bool has_had_duplicate_ = false;
  bool has_lost_disk_ = false;
};

}  // namespace tfb::simulation
