#pragma once

#include "protocol/registration.h"

namespace tfb {

// A readout's declaration by PieceProducer::finish_run, as its piece buffer stores it.
struct LastFrame {
  FrameKey key;
  // The other run id with which the readout has since published a higher frame id, or 0. The
  // producer does not know whether that run is of the same series.
  RunId later_run_id = 0;
};

}  // namespace tfb
