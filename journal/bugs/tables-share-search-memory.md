# Writes to different tables, and restores, exceeded the search nodes' memory (open for restores)

**Found by** a model that fixed the capacity check, from reading.

**Symptom.** Six concurrent upserts to different tables were accepted by a node with room for one, and `status` was `failing`. So was a restore after another table had taken
the memory of its purged rows. In those small runs, searches were slower but succeeded.

**Cause.** A search node reported only its committed segments, and a coordinator counted only its own table's running writes. Restores were not checked.

**Fix.** The check reserves the new segments on their nodes until they are committed or refused, or for 15 s after their load. A write that fits only without other tables' reservations
releases its own and checks again, because a refusal is final and those writes may fail. It waits if any group is contended, since two writes can each be the first in one group.
A check of restores [was undone](restore-refused-after-growth.md).

**Tests.** `test_shared_capacity.py`.

**Cost and limits.** On nearly full nodes a write can wait 20 s, and then gets `OVERLOADED`. A commit that takes over 15 s after a node's load is not counted there.
