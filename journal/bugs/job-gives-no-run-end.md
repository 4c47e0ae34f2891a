# A job's worker got no `RunEnd` after a retirement, or on a full file system

**Found by.** Two independent testers, both models.

**Symptom.** The job exited, and its worker waited without bound, so it closed no file.

**Cause.** Only a requested removal ended the runs. And the run table was written as a new file, which a full tmpfs refuses; a job exits
before the retry.

**Fix.** A superseded job ends its runs once it has handed over. Without space, the table is overwritten in place, which needs no new block.

**Cost.** On a full file system, a worker that reads the table during the write can get one frame without sender names.

**Tests.** `ReceiverClaimsTest.RetiredJobEndsItsRunsOnceNoFrameDependsOnIt`, `RunEndTest.RunEndsOnAFullFileSystem`.
