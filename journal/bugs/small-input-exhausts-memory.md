# Small inputs took gigabytes, or the stack

**Found by.** An independent tester, a model.

**Symptom.** A pattern of 10 KB made `tfb api` allocate 2.7 GB. A key with 200,000 dotted components ended `config
check` with SIGSEGV. A body with 30,000 objects blocked the server for a second.

**Cause.** Only the count of one pattern's expansion was bounded. toml++ bounds the nesting of values, but not of keys.
The JSON parser is quadratic with a callback.

**Fix.** An expanded entry has at most 512 bytes, and a selection 65,536 patterns, 4,096 of them with wildcards. A key
has at most 16 components. A body has no inner object, and at most 64 members. A command above 1 MiB is refused before
it is sent.

**Tests.** `Selector.TheExpansionOfAllPatternsIsBounded`, `ClusterConfigTest.DeeplyDottedKeyIsRefusedBeforeItIsParsed`,
`test_bad_arguments_are_named`.
