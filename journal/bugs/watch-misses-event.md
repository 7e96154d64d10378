# A watch that caught up on a damaged etcd member missed an event

**Found by:** A model that read the catalog client. Another reproduced it with three etcd members and a flipped bit in one's database.

**Symptom:** A node that was paused during a revocation still accepted connections with that token 45 s later, in 3 of 9 runs with each
member damaged in turn. Reads and writes with the token were refused, because each confirms it in the catalog. A search of a table whose
registration was damaged in the same way returned its rows.

**Cause:** etcd sends a current watch the events that it applies. A new watch, and one that is over 128 updates behind, gets them from
the database, filtered by the stored key. A damaged key is outside the prefix, so no checksum sees it. After a later event, the watch
resumed beyond the gap, and the node's copy of the prefix stayed wrong. A damaged revision could also make it skip all later events.

**Fix:** With several endpoints, a node lists each mirrored prefix 1 to 10 s after its watch opens, and after each 128 updates. A second
member confirms that listing. An event with a revision above the member's own ends the watch.

**Test:** `mirror_recovers_an_event_that_its_watch_missed_while_catching_up`, `an_event_with_a_future_revision_ends_the_watch`.

**Cost and alternatives:** Those listings. Ending each reopened watch instead would delay its events just after a failover, and
periodic listings would load an idle etcd. The watches of single keys and of a table's log are not corrected: a log has consecutive
versions and each read names its own, and the other events only wake an election, a verification or the release of old versions.

**Wrong guess:** That one missed event would show it. Until a later event arrives, a watch that moves to another member replays the gap.
