// What finite links add to the promises: the drops that they force, and P9. Every function
// requires Scenario::links.
#pragma once

#include "history.h"

namespace tfb::simulation {

// Requires a bottleneck.
TimeInterval get_bottleneck_interval(const History& history, const Scenario& scenario);

// Counts the frames that an overload or slow hosts drop as correct, undetermined or wrong, by whom
// they name.
void count_attribution(History& history, const Scenario& scenario, const FramesDropped& drop,
                       Duration time);

// As check_drop_is_unavoidable, but also accepts a drop in an overload that names no healthy node,
// and a frame that the faults have left less than its wire time.
void check_drop_on_links(const History& history, const Scenario& scenario,
                         const FramesDropped& drop, Duration time);

// Parts of the offered frame rate, in the steady state of the bottleneck's interval.
struct Goodput {
  double saved_fraction = 0;
  double feasible_fraction = 0;  // What the bottleneck can carry.
};

// Requires a bottleneck.
Goodput measure_goodput(const History& history, const Scenario& scenario);
void check_goodput(const History& history, const Scenario& scenario);

}  // namespace tfb::simulation
