# How other experiments build events

This record compares what the public source of six event builders does. The source was read at the
linked revisions, not run; deployed systems may differ. "Frame" and "piece" stand for each project's
own terms. No code was taken from any of them.

| System | Who chooses the receiver | Flow control | When something fails |
|---|---|---|---|
| [ALICE DataDistribution][alice] | A scheduler, once the senders have announced their pieces. It takes the first receiver in a queue that has enough memory, and the receiver pulls. | An estimate of each receiver's free bytes; tokens limit how many receivers read from one sender. | A receiver that misses an assignment call is removed, and the frame is not offered to another. Incomplete frames are built by default. |
| [FairMQ n-m example][fairmq] | Each sender: frame id modulo receiver count. | None. | A piece that cannot be queued is discarded. |
| [CBM flesnet][flesnet] | A manager, among the builders that have room; the builder pulls. | Reported free bytes, and a limit on frames in flight per builder. | The frames of a disconnected builder are released at the senders. A frame that lacks pieces is published with a flag. |
| [DUNE dataflow orchestrator][dune] | A central module, round-robin over the nodes that are not busy. | Busy and free thresholds. If all nodes are busy, the least occupied one takes the frame and the trigger is inhibited. | A node is skipped after a failed send. |
| [artdaq][artdaq] | A routing manager, which sends tables of sequence id and destination, or answers requests. | Not examined. | Not examined. |
| [CMS event builder][cms] | An event manager, on the builders' requests, optionally by priority. | Builders request events in batches, up to a limit under construction. | Its [test of a failed builder][cms-test] expects that the run cannot drain and that not all events are built. |

## What tfb does differently

| Observation | Consequence in tfb |
|---|---|
| Central assignment keeps senders from disagreeing about a destination. | Senders learn destinations only from the committed log. That log is replicated, so the scheduler can fail. |
| ALICE cannot tell whether a receiver accepted an assignment that timed out, so it neither drops nor reassigns the frame. | One commit point decides which attempt counts, which makes reassignment safe. |
| An announcement per piece would be 85,714 scheduler calls per second at our size. | Senders report in batches. |
| Free bytes that the scheduler estimates can disagree with late reports. | Credit is a cumulative limit in slots, so a late report can only understate it. |
| A continuous readout has no trigger to inhibit. | A full farm refuses whole frames and reports them; it is never overcommitted. |
| A partial frame passes the problem on to reconstruction. | A frame is complete or dropped, and a drop names its cause. |
| Round-robin ignores differences between receivers. | Shares are weighted by capacity. |

The FairMQ pattern is one of our speed baselines.

[alice]: https://github.com/AliceO2Group/DataDistribution/tree/0b7b83be/src/TfScheduler
[fairmq]: https://github.com/FairRootGroup/FairMQ/blob/43f79334/examples/n-m/sender.cxx
[flesnet]: https://github.com/cbm-fles/flesnet/blob/d144f470/app/tsmanager/TsManager.cpp
[dune]: https://github.com/DUNE-DAQ/dfmodules/blob/8e921435/plugins/DFOModule.cpp
[artdaq]: https://github.com/art-daq/artdaq/blob/37b0bc90/artdaq/DAQrate/detail/RoutingPacket.hh
[cms]: https://github.com/mommsen/evb/blob/15803ee1/include/evb/bu/Configuration.h
[cms-test]: https://github.com/mommsen/evb/blob/15803ee1/test/cases/2x2_failBU.py
