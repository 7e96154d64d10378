# Pins and leases

**Problem.** 3,000 short queries a second must each protect a version without a catalog write. Yet a
collection right after a purge must delete, although every coordinator has just served queries.

## Where a coordinator's range lease starts

Only the last option was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| At its oldest running query | One write for each coordinator and commit. Reading an older retained version needs a write to lower it |
| The same, advanced on a timer | An explicit collection waits for the timer |
| **At the floor, following it by watch, never past a running query** | Chosen. No write for commits or for reads of any retained version; one write for each coordinator when the floor moves |

The collector waits up to 3 s for the leases to follow, and otherwise reports them as a blocker.

The starting design registered a query before it read the head. Because the lease covers everything
from the floor on without a gap, registering after the read is as safe, and needs no cache from
table names to IDs. If the lease passed the head during the read, the query registers at the lease's
start and reads again.

## Delayed transactions

A transaction that timed out can be applied later, so a local pin proves nothing at that time.

- A restore could add collected segments. It compares a *version guard*: the floor, a hold or a range
  lease as read from the catalog. Leases, tags and checkpoints use the same guard.
- An old advance could move a range lease back over collected versions, and a guard would trust it.
  The version is stored big-endian, and each write requires the stored value to be lower.
- A duplicate `create_tag` could revive a deleted tag. It compares and rewrites the table's state.

Wrong guess: the first version trusted a range lease until the catalog reported its end. A node that
resumed from a pause would have trusted an expired lease until its next renewal. It now also distrusts
the lease one TTL after it sent the last successful renewal, and asks the catalog instead.

## Dropped tables

A drop loses all leases explicitly. Keeping them would require reads by a name that a new table may
already have, and would let a reader prevent the deletion of the data.
