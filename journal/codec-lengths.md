# Each encoded struct has a length

**Problem.** The codec wrote fields by position, without any framing. A struct could grow only with a new format version and a field count for
each old one, and a forgotten count misread stored data. The receiver's journal guessed its version by appending zero bytes until it decoded.

| Option | Result |
|---|---|
| Field counts per version | Free at run time, but each release adds a count to each struct that grows. |
| A tag per field, as in Protocol Buffers | It also allows removing fields, for at least a byte per field. Not built. |
| A length per struct | 8% more bytes and 20 to 100 ns per message in a prototype. Chosen. |

A reader skips the fields that it does not know, and leaves missing ones at their defaults. Fields and variant alternatives are still only appended.

- Small, frequent structs such as `FrameKey` declare `kIsPositional` and have no length. So do the log entry and the snapshot, because every
  release must find their version first.
- Journal records and salvaged ledger blocks have no version of their own. New ones start with `80 00`, an overlong integer that the positional
  encoder never wrote.
- The counts of versions 1 to 3 stay, and a struct of those versions needs one when it first grows.
  `test_log_entries_of_an_earlier_release_replay_to_its_ledger` covers the structs that the sample clusters contain.
