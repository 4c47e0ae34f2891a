#pragma once

#include "config/cluster_config.h"
#include "metrics/metrics_page.h"
#include "sender/sender.h"
#include "shm/piece_store.h"
#include "transfer/piece_sender.h"

namespace tfb {

void add_sender_metrics(const NodeSettings& settings, const Sender& sender, const PieceStore& store,
                        const PieceSender& transport, MetricsPage& page);

}  // namespace tfb
