# A late attempt changed a re-created table

**Found by:** Two independent models, which tested the clients and checked recorded histories.

**Symptom:** The losing hedge of an acknowledged delete emptied the next table of that name. That of a create revived a
dropped table.

**Cause:** Attempts named their table only by name, and request IDs end with their table.

**Fix:** The client resolves the ID once for each call that changes a table, and every attempt carries it. A create
carries a random `call_id`, whose record outlives the table by the usual hour. It is also recorded when the create is
acknowledged as a repeat. The server parses both fields beside the request types, so Rust programs that construct those
still compile.

**Test:** `test_late_action_misses_a_recreated_table`, `test_late_rows_miss_a_recreated_table`,
`test_late_create_revives_no_table`. They record what the client sent, and send it again.

**Cost:** One more round trip and one catalog read for each write. Takedowns later [avoided it](../catalog-round-trips.md).

**Wrong guesses:** As two independent calls, the lookup and the write would each take a turn in the rotation, so that
one of two coordinators got all writes. The write therefore starts on the node that answered the lookup.
