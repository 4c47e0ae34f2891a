// Restores the connections over which a receiver's overdue pieces should come. A sender whose host
// is only slow looks the same, and hundreds of receivers may wait for it, so every step is sparing.
// See journal/recovery-traffic.md.
#pragma once

#include "transfer/sender_connections.h"

namespace tfb {

class PathRepair {
 public:
  PathRepair(const ReceiverContext& context, SenderConnections& connections,
             std::size_t sender_count)
      : context_(context), connections_(connections), sender_count_(sender_count) {}

  // Call it several times per probe period while the assembly is open.
  void check_assembly(SlotAssembly& assembly);
  // Replaces the connections that are to blame for the cancellation of `assembly`.
  void replace_failed_connections(const SlotAssembly& assembly);

 private:
  void check_probe_answer(SlotAssembly& assembly) const;
  std::size_t count_probes(const SlotAssembly& assembly) const;
  void send_probes(SlotAssembly& assembly, std::size_t probe_count);
  void repeat_dials(SlotAssembly& assembly);
  bool are_few_missing(const SlotAssembly& assembly) const;
  bool is_any_probe_unacknowledged(const SlotAssembly& assembly) const;

  const ReceiverContext& context_;
  SenderConnections& connections_;
  const std::size_t sender_count_;
};

}  // namespace tfb
