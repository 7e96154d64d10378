# A failed purge on a full disk blocked every erasure

**Found by:** An independent model that tested [purges in small jobs](purge-fails-on-full-disk.md), which caused it.

**Symptom:** With the default retention, a purge used up its half of the reserve and failed. `gc` freed nothing, and the erasures of all
tables stayed `purging`. A large erasure blocked itself in the same way.

**Cause:** The small jobs were committed whether or not their sources could be collected. Their test had the shortest retention.

**Fix:** Between its jobs, an erasure expires the versions with replaced segments, as it would at its end. Each job is refused while the table
has a lease or a tag, or, outside an erasure, a retention above 1 version and 0 seconds. The error names that cause.

**Test:** `test_refused_purge_leaves_the_reserve_to_an_erasure`, and the third case of `test_purge_of_many_packs_frees_a_full_disk`.

**Cost:** Such a purge is refused even if all its small jobs would fit. A purge whose ordinary jobs fit is not affected.
The refusal [starved erasures beside steady readers](leases-starve-erasure-on-full-disk.md), so they now accept newer leases.
