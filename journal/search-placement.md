# Placing segments on search nodes

**Problem.** A query waits for the most loaded node of its group, and a node holds only about four
large segments, so plain hashing is far too uneven. Small commits add ten segments a second, and each
large segment that moves must be read and indexed again.

**Choice.** Bounded-load rendezvous hashing, largest segments first, with a capacity of 1.04 to 1.10
times the mean that changes in steps. Segments under 8,192 rows are hashed without a bound, so a small
commit reuses the previous assignment. From `cargo test -p pinrank-server placement -- --nocapture`
(one seed):

| Nodes | Segments | Largest load / mean | Moved when a node leaves | Moved when a segment is removed |
| --- | --- | --- | --- | --- |
| 4 | 16 full | 1.000 | 6 | 0 |
| 50 | 191 full | 1.047 | 12 | 2 |
| 62 | 350 of mixed sizes | 1.087 | 23 | 11 |
| 64 | 8,000 full | 1.056 | 208 | 1 |

The bound moves 1.5 to 4 times as many segments as a node owns on average. Coordinators therefore
remember previous owners for 30 s, and commits preload the displaced segments too.

**Only reasoned about.** An assignment stored in the catalog would move the minimum, but needs an
elected writer on the commit path. Splitting segments into row ranges would balance any group size
(191 full segments on 62 nodes give 4 against a mean of 3.1), but each holder would load the whole file.
Automatic groups are contiguous ranges of the sorted node IDs, because index modulo group count would
regroup every later node when one leaves, and a hash could put both of two nodes in one group.
