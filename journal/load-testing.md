# Checking every answer without holding the table

## Problem

At full scale, 70 client machines receive about 800,000 answers and 150 million rows in five minutes,
while another machine writes. Each row must be checked against the version that its answer names. The
machines share no disk and no channel, no one can hold 50 million rows, and all outputs together must
stay under about 40 MB.

## Options

Only the last was built. The sizes of the others are arithmetic.

| Option | Output | Why not |
| --- | --- | --- |
| Record each row's ID and score | 2.4 GB | Too large |
| Readers follow the writer through a second table | Small | The system under test would vouch for itself, and two tables share no snapshot |
| Record each answer's version, times and schedule interval | About 15 MB | Grows with the request rate, so an overload test would exceed the limit |
| Record each *version's* interval and times | See below | Chosen |

The write schedule is a pure function of the dataset's options. There are two sequential writers, so
that a 66 MB ingest commit does not delay takedowns, and each row is changed by at most one step, so that
the writers commute and a row's history follows from its ID by arithmetic. A returned row then says
"this snapshot has at most, or at least, N steps of that writer". Intervals of one version intersect, and
staleness depends only on the last request that returned the version. So merging all answers of a version
loses no violation, only the identity of the request that showed it.

The price: writes to the same row never race here, so this tool says nothing about serializability of
conflicting writes. An interval cannot show a missing row either; only the oracle's sample does. One in ten
queries is therefore aimed at the rows of the latest and next steps, which readers find by looking up 32
rows once a second.

Measured outputs for a 10 s run with 11 versions a second: 7.8 KB for editors at 330 searches a second
(mostly one latency histogram for each second), 1.6 KB for two batch jobs, 2.6 KB for the writers.

## Overlapping writes

The intervals above need sequential writers, and that hid a fault: when takedowns slowed, the generator
slowed with them, so it never built the queue that made them slower still. It also timed them from sending.
Its IDs were sequential and its rows in shoot order, which one prefilter was built for.

| Option | Why not |
| --- | --- |
| 64 sequential lanes, with an interval for each | Every version's record grows 32-fold, overlap has a limit, and each unknown outcome still doubles the oracle's work |
| Bounds on the version of each *step* | Chosen |

A returned row now says "step S was committed after version V", or "at or before V". Bounds of one step
intersect, and must contain the version that the writer was told. Any returned row can name a step of the
far future, so the schedule is limited to 32,768 takedowns, which also lets it be an explicit table that
favors popular and recent rows. The arithmetic inverse is gone.

A takedown of a newly ingested row depends on that ingest. Such takedowns are a third sequence, whose next
step is sent only once its ingest is acknowledged; otherwise the arrival goes to an ordinary takedown.

A slow machine is simulated by stopping its node for a part of every 10 ms. Real-time threads that spin
would also slow the kernel, as a host's steal does, but need root and would harm a shared machine.

## Rows that a takedown could have named

A run reads from the table which steps earlier runs applied. With overlapping writes it accepted any set of
steps, so a lost row passed as an earlier takedown. After deleting a quarter of a table of 4,000 rows, `run`
without searches reported 0 wrong answers, and the test had been narrowed to rows that no takedown names.

| Option | Outcome |
| --- | --- |
| A ledger of the writes in a second table | Not built: the system under test would vouch for itself |
| Allow gaps up to the number of overlapping writes | Not built: an open loop has no such number |
| No gaps at the start, and all rows of a step in one state | Chosen. The same loss gives 21 violations |

A run waits for all its acknowledgments, so only a killed writer leaves a gap, and its table must be loaded again.
One loss still passes in `run`: exactly the rows of the next deletes. `machine` starts from a new table, and refuses
that too. The lookups of every second still read one row of each step, because they are unmeasured load.

## Traits of the traffic

| Trait | How, and why |
| --- | --- |
| Rights feed | The load writes another `rights_status`, and merges then write the generated one. The checks need no further state, and a lost merge is a wrong column |
| Correlated filters | 80% of the topics belong to one agency each. With all topics owned, some agencies would have no rows, and each short answer costs an oracle query |
| New filters | The selectivity is drawn first, and lists are filled from the agencies' computed shares. Independent ranges and lists would often match fewer than K rows |
| Predicates | They need a shoot of which no other step names a row, so a hash reserves shoots for predicates or for IDs |
| Overload | `burst:FACTOR` needed the capacity to be known before the run. Now each editors' process offers 1.6 times the last second's answers, or 1.2 times once saturated, and later 3.09 times its best 4 s. On loopback that offered 308% of a capacity of 4,515 a second. With a capacity that varied from 109 to 247 between windows it offered 162%; a second `overload` event starts from the higher figure |

On the servers from before the traits existed, two search nodes that shared 4 cores answered 110 to 250 of 400 searches a
second on only 100,000 rows. Takedowns with a predicate then took 180 to 200 ms at p50, and those by ID 7.

One process on two hyperthreads sent 1,000 searches a second with a lateness p99 of 3.7 ms, and 5,000 (3,800
answered and checked) with 19 ms. No function took over 4% of its profile, so I left the generator as it was.

## Cost

Eight pinned cores of a shared AMD EPYC, release build without `target-cpu`.

| Work | Measured |
| --- | --- |
| Client CPU for 100,000 rows with 64 KiB blobs, comparing only their ends | 2.65, 2.70, 2.55 core-s |
| The same, comparing every byte (runs alternated) | 3.39, 3.50, 3.28 core-s |
| Client CPU for 500,000 IDs and scores, each rescored | 0.31 core-s |
| Oracle: 256 queries, top 1,000, 50M rows x 128, cosine | 36.3 s, 258 core-s |

I expected full blob comparison to need sampling. It costs 0.12 core-s for each GB, or 6% of a core at
500 MB/s, so the default compares everything. I also expected the oracle to need an f32 prefilter with
an error bound. Giving each of 16 queries its own SIMD lane keeps the exact f64 summation order and
reaches 50 million pairs a second on a core, so it stays plain brute force.

With IDs only, checking (0.31 core-s) takes longer than the batch (91 ms on 100,000 rows). Checks run on
a thread pool and latency ends with the last row, so compare `batch p50` there, not `batch rate`, and give
the client its own cores.
