# Large views in parts

**Problem.** A view listed everything that a receiver holds, and was sent after each change. With 4,096 slots in use, each assignment and
each save cost a replica 4,096 look-ups and about 150 KB. A view of frames that are fetched again could exceed a message's limit.

| Option | Result |
|---|---|
| Changes since a log position, which the receiver applies to its latest view from any replica | Not built. After a forced recovery, a higher position can be of another history, and the merge would be silently wrong |
| The replica keeps its last view of each receiver, and sends the difference | Not built. It saves the bytes, but not the look-ups |
| Changes since the previous message on the same connection | Chosen. A connection delivers in order or closes, so a part always has its base |

`CommittedState` takes the changed keys from each command and its events. For a command that is not about single frames, the changed
receivers get their whole view again, so a new kind of command is right by default. A whole view is just the list of all its keys, so it
uses the same parts, and the state may change between them. A replica that withholds views drops its keys once they outnumber the entries
twofold.

`ViewAssembler` keeps one view for each replica, and passes on only complete ones. The rest of the receiver is unchanged, and still does
work in proportion to its slots for each view.

Views of up to 32 entries stay whole, so the six-slot farm has no bookkeeping.
