# A closing connection gave `COMMIT_UNKNOWN`

**Found by** an independent model's test of clients and connectors.

**Symptom.** 2 or 3 of about 1,500 calls of `create_tag` failed as nginx ended a connection after its 1,000th request. None had
been applied.

**Cause.** Every transport error counted as a lost reply.

**Fix.** A request that hyper has not sent, that is refused with `REFUSED_STREAM`, or that follows the last stream of a graceful
`GOAWAY`, is a refusal, and is sent again.

**Test.** `test_calls_that_a_closing_connection_ignores_are_sent_again`.

**Cost.** None.
