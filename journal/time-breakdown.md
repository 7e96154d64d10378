# Where the time goes

## The question before the fourth full run

One machine cannot hold 50 million rows with their 6.6 TB of blobs, and hides round trips, fan-out and the hosts' steal. Since the
[third full run](full-scale.md#the-third-full-run), the scan became continuous, a pin takes one catalog round trip, and a search is ranked once.
None of that has run on separate machines, and that run lost its logs.

**At full size, which phase is furthest from its limit, and what do the slowest 1% of searches, the first rows and the last loaders wait for?**

The smallest cluster that answers it has 350 workers, because of their disks, and 120 consumers, because each receives at most 0.3 GB/s.
32 search nodes of 8 cores stay within twice the target's cores on any processor. The run is as short as one whole batch and three events allow.
