#pragma once

#include "config/cluster_config.h"
#include "metrics/metrics_page.h"
#include "receiver/receiver.h"
#include "transfer/piece_receiver.h"

namespace tfb {

void add_receiver_metrics(const NodeSettings& settings, const Receiver& receiver,
                          const PieceReceiver& transport, MetricsPage& page);

}  // namespace tfb
