# Two pairs of classes had one name

**Found by.** A build of the simulator with `-flto -Wodr`, and then a search of the headers.

**Symptom.** None yet: no inline function of `StallMeter` or `SlotAssembly` was emitted for both classes. The linker would have kept one of the two.

**Fix.** They are `StallSampler` in the protocol, and `SlotBuildState` in the slot table.

**Not explained.** That build, by GCC 12 with `-flto -fprofile-use` and the profile of an earlier commit, failed 7 of 30 seeds that the release build passes. In the one that
was traced, the records were equal, and `LedgerChecker::record_drop` went beyond its `upper_bound`. It is not known whether the compiler or the checker is at fault. No release uses those options.

**Test.** `test_no_two_headers_define_a_class_of_the_same_name`.
