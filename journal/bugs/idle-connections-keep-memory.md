# A replica's connections kept the memory of each burst

**Found by:** an independent tester, a model, by reading, after a replica had grown from 36 to 48 MB in one hour.

**How it showed:** Only as that growth. It was not the whole cause: with the fix, a replica [grew by 6 MB in an hour](../separate-machines-0.5.md#memory). The senders' growth is unexplained.

**Cause:** An empty queue kept up to 16 KiB in each direction, so 1,640 connections could reach 52 MB as their maxima rose.

**Fix:** An empty queue keeps at most 1 KiB, which bounds that memory at 3 MB.

**Cost:** One allocation for each write of over 1 KiB.

**Test:** `MessageConnectionTest.KeepsNoMemoryOfABurst`.
