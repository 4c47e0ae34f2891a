# `run_command` could not pass the argument `name`

**Found by.** An independent tester, a model.

**Symptom.** `run_command("replica replace", name="sched-2")` raised `TypeError`.

**Cause.** The method's first parameter had that name.

**Fix.** It is positional-only.

**Tests.** `test_command_leaves_a_server_without_a_leader`.
