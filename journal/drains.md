# A drain outlives its worker's absence

## Problem

Three of six workers were drained and then restarted. The controller counts an offline, draining worker as lost, and
removed each lost worker without groups from the placement map. The drain was a flag in that record. On its return the
worker was admitted as new, took writes, and `is_replicated` was true, so the operator discarded it with acknowledged files.

Reading the code gave two more cases. Draining an offline worker that had already left the map recorded nothing. And a writer
could create a group from a list of workers that it had computed before the drain.

## Options

| Option | Result |
| --- | --- |
| Keep the record for a fixed time | Rejected without a build: a worker can return after any time |
| A flag on the worker's disk | Rejected: it cannot be written while the worker is offline |
| One catalog key for each drain | Rejected: every admission is a CAS on the map, and would have to compare those keys too |
| Keep the record in the map until the drain is cancelled | Chosen. It costs about 40 bytes for each retired worker |

The old code also took "draining and offline" to mean that the disk is destroyed, although the worker may only be restarting.
The flag is now a state with three values, and only a drain of an offline worker sets `Discarded`. Postcard encodes the first
two variants like the old boolean, so the stored format has no new version.

## The simulation

It had drawn drains, but always cancelled them, and never stopped a draining worker. It also never restarted the controller: a
comment said that the role moved to the faulty workers, but the election prefers a coordinator without the fetch role. It now has
a controller of its own to restart, and retires workers that are online or offline at their drain.

With the fix reverted, both simulations fail within 2 s on the default 3 seeds: "the drain is forgotten". With it, 24 seeds of each
pass (`PINRANK_SIMULATION_SEEDS=24 cargo test --workspace --test cluster simulation::`).
