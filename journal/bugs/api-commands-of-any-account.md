# Every local account could issue commands through `tfb api`

**Found by.** An independent tester, a model.

**Symptom.** Without token options, an account that could read no key could stop a run or abandon frames. It was a
documented limit.

**Cause.** Loopback was taken for authentication.

**Fix.** The server asks the kernel who owns the client's socket, and accepts its own account and root. See [the
design](../api-access.md).

**Cost.** One netlink exchange per request. Other accounts, and clients in another network namespace as with the demo's
port, need a token.

**Tests.** `test_without_tokens_another_account_can_only_query`.
