# How many rows a search node returns

**Problem.** If each of 62 nodes returns its own top 1,000, a query selects, rescores and sends 62,000
rows to keep 1,000.

**Options.**

1. *A global threshold from a 1/256 sample.* Reasoned about, not built. Earlier single-process
   experiments returned about 1,030 rows for K = 50 and 3,090 for K = 1,000, and that count does not
   depend on where the top rows lie. But every query needs an extra round trip, or every coordinator
   a sample with all filter columns and deletions of every version.
2. *A fixed quota*: the node's expected share plus four deviations plus 8, verified at the merge, with
   a second round for the nodes that fail the check.
3. *A quota with a learned slack*, steered to a second-round rate of 0.5%.

A simulation of where the top rows lie (62 nodes, 10,000 queries, half of which find a burst of
geometric length on one node; `cargo test -p pinrank-server quota -- --nocapture`) gives these rows
returned per query and rates of second rounds. It counts rows; it does not time them.

| K | Mean burst | No quota | Fixed | Learned |
| --- | --- | --- | --- | --- |
| 50 | 0 | 3,100 | 806, 0% | 565, 0% |
| 50 | 12 | 3,100 | 806, 18.6% | 2,982, 0.59% |
| 1,000 | 0 | 62,000 | 2,542, 0.01% | 2,299, 0.07% |
| 1,000 | 12 | 62,000 | 2,542, 7.2% | 4,610, 0.59% |
| 1,000 | 1,000 | 62,000 | 2,542, 48.6% | 61,729, 0.74% |

**Choice.** The learned slack. With bursts, a fixed quota puts a second scan pass into the p99. The
price is that on bursty tables it saves almost nothing at K = 50, where the sample would return a
third as many rows.

**Wrong guess.** The slack was first limited to K, since a larger quota is meaningless. That cut short
the step after each miss, and the last row's rate was 2.75%. The limit is now 2K.

## Interactive searches

Rows in date order put all matches of a narrow date range on one node, so on realistic traffic the slack settles near K. It got there through
9 to 20 misses for each size of K on each coordinator: 1.4% of the searches of the first 10 s had a second round, and 0.5% afterwards, which is half of
what a p99 allows. Interactive searches now start at K, and aim at 0.1%.

**Not built:** a slack for each set of filtered columns. A quota of 17 instead of 50 makes a pass 1.15 to 1.3 times faster, nearly all of it from
filters without a date. But a coordinator then sees about 15 searches a second for each slack, and could lower it safely only after the first minute, which is the hardest.
