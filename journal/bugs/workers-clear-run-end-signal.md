# Other workers cleared the signal of a `RunEnd`

**Found by.** An independent tester, a model.

**Symptom.** Beside 48 blocked workers, an event loop learnt of a run's end up to 2.4 s late.

**Cause.** The consumer's thread repeated the signal on the pipe that all workers clear.

**Fix.** The event descriptor is an epoll descriptor over that pipe and an eventfd of the consumer. A blocked
`acquire_event` checks every 0.1 s instead of every second.

**Cost.** Two more descriptors per consumer with an event loop.

**Tests.** `RunEndTest.NoOtherWorkerClearsTheRepeatedSignal`.
