// The process of one receiver: it connects the state machine to the slots and the network.
#pragma once

#include "node/node_context.h"

namespace tfb {

struct ReceiverNodeOptions {
  // After a stop signal, how long reconstruction has to release the saved frames.
  std::uint32_t drain_timeout_s = 30;
  std::filesystem::path quarantine_directory;  // Empty: a default that is not on tmpfs.
  std::filesystem::path backup_directory;      // Likewise. Several receivers can share it.
  std::filesystem::path fault_file;            // Empty: no fault injection.
};

// Runs until it has drained after a stop signal, or until it is superseded. Start-up and storage
// errors are exceptions.
StopCause run_receiver_node(ClusterConfig config, const std::string& name,
                            const ReceiverNodeOptions& options);

}  // namespace tfb
