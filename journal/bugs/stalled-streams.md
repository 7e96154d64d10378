# One token's stalled streams caused refusals for others

**Found by** an independent model's review. With 31 stalled streams of one token, a coordinator refused another token's top 2,000.

**Cause.** Streams took the budget in order of arrival, and kept it for as long as they were open.

**Fix.** One token may hold 1 GiB of the 1.25 GiB for bulk reads. If a read still does not fit, it evicts reads that have waited
5 s for their consumers, longest first, from tokens that hold more than its own would. An evicted Flight stream fails with
`OVERLOADED`, and keeps its lease for a resume. A native client opens its cursor again by itself.

| Other option | Why not |
| --- | --- |
| Only a share for each token | A small one wastes the memory of a cluster with one token, and a large one leaves the others little |
| A timeout for stalled streams | A consumer may pause for any time |
| Evicting the same token's reads | A client that opens streams and reads them in turn would lose the first ones |

**Tests.** `test_stalled_streams_leave_another_token_an_equal_share` and
`stalled_reads_are_evicted_until_two_tokens_have_equal_shares`.

**Cost.** One token gets a fifth fewer streams on each coordinator.
