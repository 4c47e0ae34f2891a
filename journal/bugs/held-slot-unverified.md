# A slot that a worker held was offered again unverified

**Found.** An independent tester, a model, suspected it from the code, and a unit test confirmed it.

**Cause.** A starting receiver skipped the payload of a held slot, and offered it again after the
worker's exit.

**Fix.** It verifies held slots too. A damaged one stays with its worker, and the frame is fetched
again.

**Cost.** A start reads the held slots.

**Tests.** `HeldSlotWithADamagedPayloadIsNotOfferedAgainAfterARestart` in
`tests/unit/client/buffer_replacement_test.cpp`.
