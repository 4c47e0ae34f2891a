# Constants outside the two tuning headers

The goal is at most 40 tuning constants in scheduling, transfer and dialing. **It is missed if those below count.** They were found by
a search for named constants, so inline factors are not listed. Format sizes and bounds on memory or input are left out.

| Area | Count | Independent values |
|---|---|---|
| Dialing | 5 | `kReceiverRedialPeriod`, the two of `get_spare_link_delay`, `kLookupTimeout`, `kExhaustionPause` |
| Work per round | 11 | `kMaxAcceptsPerWakeup`, `kMaxEventCount`, `kReadBytes`, `kSliceConnectionCount`, `kMaxViewsPerRound`, `kMaxCatchUpBytesPerRound`, `kMaxCommandsPerEntry`, `kMaxUncommittedEntryCount`, `kMaxVectorCount`, `kMinExpiryPeriod`, `kConnectionReportDelay` |
| Frame ids | 1 | `kOutlierDistance` |
| Backups | 9 | `kBackupDelay`, the two of `get_hold_limit`, `kCheckPeriod`, `kMinDiskBytesPerMillisecond`, `kMaxBackoffExponent`, `kMaxTransferCount`, `kMaxOpenBytes`, `kResolution` |
| Recovery | 3 | `kAnswerInterval`, `kAbsenceTimeout`, `kJournalTimeout` |
| Workers and takeovers | 10 | `kHandoverTimeout`, `kRedeliveryDelay`, `kTimeoutFactor`, `kMinTimeout`, `kSecondReceiverTimeout`, `kCheckPeriod`, `kSilenceTimeout`, `kRefusalDelay`, `kMinFailedHealthyCount`, `kRateAveragingTime` |

Only the first three rows, 17 values, affect a frame before its outcome while there is a leader.

Merged or derived, with unchanged default values: the silence of a superseded receiver (two constants), its report period and the
longest counted gap, the block size of copies, three exit timeouts, and four of the survey's six times. Equal values with different
meanings were not merged, such as the 3 s of `kBackupDelay`, `kAbsenceTimeout` and `kRefusalDelay`: that would only lower the count.
