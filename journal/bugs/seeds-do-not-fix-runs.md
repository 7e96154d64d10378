# A seed does not fix a simulation's whole run (not fixed)

**Found by:** A model that reviewed the recorded limits.

**Symptom:** In the simulations of commits, collection and storage, a seed fixes the workload and the faults, but not the interleaving.
A failing seed may need several runs to fail again. No assertion depends on the interleaving, so this hides no failure and causes none.

**Cause:** File IDs and backoff are unseeded, but seeding them would not be enough:

| Source | Seeding it needs |
| --- | --- |
| IDs, nonces, backoff and the choice of workers, at over 20 calls in the table and storage crates | A replacement for `rand::rng`, which cannot be given a seed. Value keys, hash keys and segment salts come from it too, and must stay unpredictable |
| The branch order of `tokio::select!` | A build of all crates with `tokio_unstable` |
| The iteration order of each `HashMap` | Another hasher throughout the product |
| Disk writes, blocking tasks and the storage simulation's sockets | Simulated disks, threads and networks |

**Decision:** That is a restructuring of the product for the convenience of debugging, and a generator that tests can seed would be one
mistake away from predictable keys. There is no expected-failure test: two runs can agree by chance, so it would be unreliable.
