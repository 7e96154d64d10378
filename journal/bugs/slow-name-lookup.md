# With one name server down, a client never reconnected

**Found by:** An independent model that tested the clients.

**Symptom:** Every call failed after a rolling restart, while a new client worked.

**Cause:** A ping that timed out after 2 s closed connections that were still in their lookup of 5 s. Also, a silent
first address hid the other addresses of a name.

**Fix:** A connection is not closed during its lookup. The next address is tried after 250 ms.

**Test:** `slow_name_lookup_does_not_prevent_a_connection_to_a_suspect_peer`,
`silent_address_does_not_hide_the_next_one`.
