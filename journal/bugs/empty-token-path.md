# An empty token path turned the tokens off

**Found by.** An independent tester, a model.

**Symptom.** `tfb api --operator-token-file "$UNSET"` accepted commands without a token.

**Cause.** The empty string also stood for an absent option.

**Fix.** Both options refuse it, with status 2.

**Tests.** `test_unsafe_options_are_refused`.
