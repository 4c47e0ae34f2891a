// Where a receiver keeps frames as files. A file may become its frame's only copy, so it is never
// in a data_directory on tmpfs.
#pragma once

#include "copies/backup_file.h"
#include "node/node_context.h"
#include "node/receiver/receiver_node.h"

namespace tfb {

std::filesystem::path choose_quarantine_directory(const NodeContext& context,
                                                  const ReceiverNodeOptions& options,
                                                  bool is_data_on_disk);
BackupDirectories choose_backup_directories(const NodeContext& context,
                                            const ReceiverNodeOptions& options,
                                            bool is_data_on_disk);

}  // namespace tfb
