# Three unread results blocked every call of their client

**Found by** an independent model's test of clients and connectors.

**Symptom.** `take_down` did not return beside three open feeds or `flight://` results, and the client's leases expired.

**Cause.** Streams and actions shared one HTTP/2 connection, with hyper's default windows of 2 MiB for a stream and 5 MiB for the
connection.

**Fix.** Streams have their own connections, with a window of 1 GiB, and at most 64 share one, because nginx allows 128.

**Test.** `test_unread_results_block_no_other_call`.

**Cost.** One more connection to each coordinator that serves a stream. Each unread result buffers up to 2 MiB.
