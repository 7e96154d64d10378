# Counts and orders on the search nodes

**Problem.** Counts for each agency, or the newest 50 photos, needed the whole column at the client: 398 and 328 ms at 2M rows.

## Design

The alternatives were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a node return? | Sort keys in Arrow's row format, with addresses. The coordinator merges bytes, and takes the result's columns as for a scan | Values: each type would need its own merge, and blobs their own path |
| Which equality? | That of predicates. Floats become the predicates' integer keys first | Arrow's total order, in which the two zeros and each NaN differ, so a group would not equal its filter |
| The first rows of an order | Sort a sample of `sqrt(matches * limit)` rows. Its row at the limit is a bound, which the filter machinery applies on codes; about as many rows remain | A sort key for every row |
| A count of a column in memory | Hash the values in place, and encode one key for each distinct value | A sort key for every row |
| A hedge that overlaps another reply | Use only disjoint replies, and request the remaining shards again | Counts for each shard, which multiply the reply by the shard count |

A ranking tolerates repeated hits, but a count does not. That is why it has its own coverage rule, and a test whose nodes are delayed for about as long as a hedge takes.

Nodes of two releases compare each other's sort keys, and Arrow does not promise a stable row format. A test pins the bytes, so an upgrade of Arrow that changes them fails it.

## Results

Medians in milliseconds at 20,000 and 2M rows, on an [overloaded machine](../docs/guides/queries.md#speed):

| | On the node | By a scan of the column |
| --- | --- | --- |
| Count of each agency | 3.7, 55 | 18, 525 |
| Newest 50 | 3.3, 11 | 16, 470 |

A count still hashes each row's string. Counting on filter codes would avoid that, and is not built.
