# A client without a token made `status` fail for the others

**Found by.** An independent tester, a model.

**Symptom.** Polling `ready` with 64 different timeouts gave a token's holder 429 for half of its requests.

**Cause.** All clients shared the query limits, the streams and the connections.

**Fix.** Clients without a token have their own queues, threads and streams. Their connections are replaced first, even
while they wait.

**Cost.** The server can have twice as many queries and streams.

**Tests.** `test_clients_without_a_token_use_up_no_limit_of_its_holder`.
