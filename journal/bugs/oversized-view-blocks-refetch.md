# An oversized view kept a receiver from fetching its frames

**Found by:** An independent tester, a model.

**How it showed:** With 320 senders of long names, a receiver that had lost its buffer with 4,096 saved frames rejected each view of 80 MB.

**Cause:** Each frame that was fetched again had the names of all its senders, and the view was one message.

**Fix:** A message has the names once, and a large view comes [in parts](../view-parts.md).

**Test:** `ViewPartsTest.FetchOfEverySlotFromManySendersIsListedInBoundedMessages`.
