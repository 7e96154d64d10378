# Cluster clock

## Problem

Retention, request IDs and signatures need durations that nodes agree on. With wall clocks, one jump
forward on one node would expire versions that must be kept.

## Options

These were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| Wall clock with a limit on skew | A jump on all nodes, or on the only machine, passes the check |
| An etcd lease for each duration | Leases restart at every etcd leader change, and their number grows with commits |
| A counter that every node watches | One message for each node and tick, and time stops with the catalog |
| A counter that nodes read occasionally and extrapolate | Chosen |

## Design

An elected node stores its time every 2 s by compare-and-swap. Every node reads it every 15 s and
keeps the maximum of its own time and the stored time, advanced by its monotonic clock. Delays only
make a node lag, so no node exceeds the uptime measured by the fastest oscillator. A node that is more
than 3 s ahead stores its own time, so no node ever steps back. 1,000 nodes cost about 75 reads a second.

In a 10-minute simulation with four nodes, each partitioned for a minute in turn, every clock
increased, never exceeded real time, and stayed within 3 s of it.

A node that outlives an outage now returns to the stored time: [why](bugs/clock-jumps-after-outage.md).

## Limits

- Time stops while no node runs, which only lengthens retention.
- After a restart of all nodes, time resumes from the stored value, which can be behind timestamps that
  were already issued. Callers subtract with saturation.
- A duration between two nodes' timestamps can be wrong by their disagreement, about 2 s.
- A node whose monotonic clock stood still (a suspended machine) lags until its next read.
