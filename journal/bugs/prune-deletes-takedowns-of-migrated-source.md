# After a planned move, `prune --keep 0` deleted takedowns that the stopped source's backups needed

**Found by:** An independent model's test of the rule for the ownership of backups.

**Symptom:** A table was restored on a new cluster while its source still ran. The source stopped later. The new cluster's `prune --keep 0` then succeeded, and
a restore of the source's backup revived the new cluster's takedowns.

**Cause:** A source counted as stopped only if it had never written since the restore. That is right for deleting its series, but here the unsafe answer is the
other one: a running source makes the prune that of a drill.

**Fix:** For this refusal, a source that has written since is watched for a minute again.

**Test:** `test_prune_keeps_the_takedowns_that_a_stopped_source_needs`. As an expected failure it had pruned before the takedown was sent, and so would have
failed with the fix too. It now sends it first, and fails on the previous build.

**Cost:** A drill's `prune --keep 0` with takedowns of its own waits for production's next progress, which is written at least every 20 s.
