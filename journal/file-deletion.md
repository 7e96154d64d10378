# Deleting files from disks that were away

## Problem

A deleted photo's bytes must leave every disk, including one that was offline or is restored from an
old image. Catalog state must not grow with history, and a worker must never delete a file merely
because it does not know it.

## Options (reasoned)

| Option | Objection |
| --- | --- |
| Keep tombstones forever | Grows with history. |
| Keep each until all members confirm it | Grows while a worker is offline, and misses a disk that is rolled back after it confirmed. |
| Delete unreferenced files past some age | A paused writer can commit them later. |
| The controller proves that a file is dead, then writes a tombstone | Chosen. |

The proof is that the file's upload was closed at one time, and that the file was not live at a
later time. An upload that is absent from the catalog may be closed or may not have begun, so a
direct implementation needs two rounds. Instead, an upload's ID contains the catalog revision that
registered it, and a file's name starts with that ID. One listing then decides for any name.

The same proof removes the files of crashed writers, so uploads record no list of files and cost one
transaction each, whatever their size. An offline worker costs one catalog key: a test deletes 19
files during its absence and counts the keys.

The cost is that `LiveFiles` must be complete. A committed file that it omits is deleted.

## Do the tests notice?

`tests/cluster/simulation.rs` runs uploads, fences and deletions against pauses, drains, restarts,
disk losses and catalog faults. We removed four checks, one at a time, and ran 3 seeds of each
simulation and the drain and deletion tests.

| Check removed | Simulations | Directed tests |
| --- | --- | --- |
| A commit compares its upload's record | fail | fail |
| An orphan's upload began before the listing | fail | pass (a unit test asserts it) |
| A joiner has every file before a move completes | fail | pass |
| A move waits for older uploads | **pass** | fail |

## What a longer run found

One of the first 90 simulations never converged. It did not yet print why, so the cause is not
established. Reading the code for it found three defects, all fixed:

1. The status counted only committed files. After a worker with only uncommitted files was
   destroyed, it reported full tolerance, so the test could destroy their other copy before the
   commit. A directed test reproduced the false status. Empty groups now count while an upload is open.
2. A status request that timed out returned the previous round as if it were new.
3. A marker for a worker that had just left the map had no address, so a new disk at that address
   never cleared it.

Afterwards, 360 simulations passed (4 runs with `PINRANK_SIMULATION_SEEDS=45`).
