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
