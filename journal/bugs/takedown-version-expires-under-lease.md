# Reads with `exclude_takedowns` expired under a live lease

**Found by** an independent model's test of rankings.

**Symptom.** A partition or a ticket got `SNAPSHOT_EXPIRED` once its `takedown_version` had left retention, although its lease was
alive.

**Cause.** Each request pinned that version again, and nothing retained it.

**Fix.** The bars of an expired version are those of the head up to that version, and those that were lifted since, which the
history names. The proposed lease on `takedown_version` was rejected: one long lease beside steady writes would collect thousands
of them, each with all files of its version.

**Test.** `test_partition_keeps_its_takedowns_after_their_version_expires`.

**Cost.** Such a read waits until the history is indexed, and reads one entry for each later write. Without a complete history, as
before `upgrade finalize`, it still gets `SNAPSHOT_EXPIRED`.
