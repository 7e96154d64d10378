# A large write to a copy of a cluster committed in the original

**Found by:** An independent model that tested the catalog's fixes.

**Symptom:** In the first seconds of a restore drill, a write of 8 MiB or more was acknowledged, but changed the original's table.

**Cause:** A copied catalog lists the original's workers until their member records expire. The copy's coordinator named them to the
client, whose token both clusters accept. Only calls between nodes were checked for the caller's catalog. That check also refused
the store probe, by which the copy's node would have learned that it must not start.

**Fix:** The store probe is exempt from the check. A probe can still go unanswered, so the coordinator also calls the sampled workers,
and names the first that accepts it as a process of its catalog.

**Test:** `a_copy_does_not_send_large_writes_to_a_worker_of_the_original`, `a_process_of_another_catalog_can_compare_its_store`.

**Cost:** One more round trip before a large write. The client gets one worker instead of three, and uses a coordinator if it cannot
reach that one.
