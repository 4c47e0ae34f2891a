# Which runs an archive has, and whether it is whole

An archive cuts the ledger at a run's start, but the records of earlier runs continue beyond it. Queries gave partial runs as whole ones
([concurrent runs](bugs/archive-omits-concurrent-run.md), [truncation](bugs/truncated-archive-reads-as-complete.md)). Only the chosen
options were built.

## The start of a run

| Option | Result |
|---|---|
| Mark a moved start in its record | It changes a stored record, and repairs no existing ledger or archive. |
| List the archived runs in the names file | A replica that takes its start index from a peer has no such file, and existing archives lack the list. |
| Use the sender list that follows every start | Chosen. It is in every ledger that can have concurrent runs. |

The rule is needed only where records are archived: elsewhere a run's first record is its start. It would misjudge a moved start that is
directly followed by a change of the sender list, if an archive also separates it from the run's first record.

## The end of an archive

`INDEX.end` is the start of the first kept run, so it is only a lower bound of the record count. An archive now also has
`FIRST-END.range`. Its name sorts before the segments, so a copy in name order has it first. For an earlier archive, a run without its
stop, or with a saved frame without its release, counts as one missing record: every release has archived only final runs. At first only the
stop counted, so the loss of the releases after it read as pending frames (`ArchiveWithoutAStoredCountNeedsEveryRelease`). Taking a torn last block as evidence was rejected: an intact archive can have one, after a power loss.
