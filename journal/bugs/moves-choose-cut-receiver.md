# Moves chose a receiver without a data link

**Symptom.** An independent tester, a model, found it. In a full farm, 23 of 23 moves went to a receiver
with a known `broken_path`. After 30 s, six healthy frames were quarantined.

**Cause.** That receiver got no new frames, so it was the only target with credit, and a free target was
preferred to a busy one.

**Fix.** A target with a broken path ranks behind all others, so the frame waits for the next credit of
a healthy one. It is not excluded, because its path to the owner may work.

**Cost.** A move may wait for credit although that receiver could have taken it. A link that fails only
between receivers is not covered.

**Test.** `move_target_test.cpp`.
