# Cancelling a thread that opened a client leaked descriptors

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** 500 cancellations leaked 3 to 13 descriptors with a producer, and 59 to 70 with a consumer.

**Cause:** glibc can act on a cancellation after the kernel has opened a file, and before anything owns its descriptor.

**Fix:** The cancellation is deferred around each opening. `open_file` acts on a pending one first, so it stays a cancellation point.

**Cost and limits:** An `open` that blocks cannot be cancelled.

**Tests:** `CancelledOpeningOfAProducerLeaksNoDescriptor`, `CancelledOpeningOfAConsumerLeaksNoDescriptor`.
