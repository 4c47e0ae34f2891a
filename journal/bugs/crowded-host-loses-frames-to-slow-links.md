# A crowded host's frames went to links that were too slow

**Found by:** An independent tester, a model, in the code that limits the attempts on a host. No release had it.

**How it showed:** Six fast receivers share a host, and 14 others declare a link that is too slow for a frame. Of 2,400 frames, 504 had an attempt on a slow link,
against 14 before that limit.

**Cause:** When no receiver was both due and fast enough, the fastest of the too slow ones was preferred to one whose turn was only deferred.

**Fix:** A receiver of a crowded host is chosen then, if it can build the frame in time.

**Tests:** `SlowHostTest.ItsReceiversAreChosenIfAllOtherLinksAreTooSlow`.
