# `tfb api` deviated from HTTP

**Found by.** An independent tester, a model.

**Symptom.** `Expect: 100-continue` got 408. Also: `gzip;q=0` got gzip, `Application/JSON` 415, an absolute target 404,
an empty line before a request 400, and an origin without its default port 403. `HEAD` of the stream had a body, and 28
KB of short headers passed.

**Cause.** Beast's parser leaves these to its caller, and applies its header limit to each call.

**Fix.** Each follows RFC 9110 and 9112.

**Tests.** `test_optional_parts_of_http_are_followed`, and further rows in the tests of refused requests.
