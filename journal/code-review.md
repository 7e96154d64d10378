# Code review

A model that wrote none of the code read the core, catalog, rpc, storage, table, index, server and
client crates, the Python binding, import and export. It looked for wrong answers, lost data, leaks
to a read token, hangs and crashes. It did not read `pinrank-bench`, `deploy/` or the other commands.

## Defects

Memory is the peak resident size of a one-node debug cluster, from one run each.

| Defect | Evidence | Fix |
| --- | --- | --- |
| **Wrong answer.** Filter masks were cached by the schema's column count, but a restore removes columns. With a column `Caption`: add `caption`, search with `caption IS NULL`, restore, add another column, and search again | The second search returned a row that does not match | The key has a hash of the schema |
| Each ticket of `GetFlightInfo` repeats the request's IDs and filter | 100,000 IDs in 2,000 partitions took 1.6 GB and 5.7 s. The limits allowed 50 times that, with a read token | Refused above 64 MiB in total, in 33 ms |
| Each partition also cloned all query vectors before it kept its own | By reading | Only its own are copied |
| Lengths were checked after decoding, and a row ID was parsed as any JSON value | A 30 MiB request took 2.4 GB, with a read token | Lists are bounded while they are decoded: 0.2 GB. `values` and `DoPut` commands are limited to 4 MiB |
| Every filter evaluation allocated the nulls of all added columns | After adding 768 floats to 250,000 rows, a search went from 135 to 909 MB | Predicates treat absent columns as null: 102 MB |
| A rewrite sized its output by the source rows, without added columns | By reading: that table would get a segment of 770 MB | A row counts at least as a row of nulls |
| A null array can declare any length without data | `DoPut` panicked on a 4 PiB allocation and reset the stream | `INVALID_ARGUMENT` |
| The first plan block had 1,024 rows, whatever their size | By reading | It follows the segments' row size |
| Decoded checkpoints and schemas were not checked for consistency | By reading, while writing the fuzz tests' invariants | `DATA_CORRUPTED` |
| The Parquet reader panics if a column's metadata contradicts its pages | Segment metadata, fuzz seed 1, input 25,526 | `DATA_CORRUPTED` |

No way to lose a confirmed write was found, nor one by which a read token reaches data outside a
retained snapshot. Three of the ten defects involve `add_columns`.

### Left as they are

- A token can still exhaust a node on purpose. One connection may have any number of unread
  replies, and a filter may have 10,000 `ILIKE` conditions. A write token may send 2 GiB messages,
  which compression or dictionaries can expand further.
- Any read token can release any lease, and can delay a purge with a lease of its own.
- If every replica of a pack is damaged in a different blob, reads work but repair does not, because
  it copies whole files.

Releasing and repair were fixed later: see lease-expiry.md and file-reconstruction.md.

## Assumptions

All of these held.

| Assumption | Checked against |
| --- | --- |
| A comparison on a range must hold for every key. An empty range is one key with zero revisions, and fails any value comparison. Version guards need all three | etcd's `applyCompare` |
| A transaction without operations is not linearizable, so the client adds a read | etcd's `IsTxnSerializable` |
| "Database space exceeded" is an unknown outcome: etcd applies the transaction and then returns that error | etcd's `quotaApplierV3.Txn` |
| Static keys take precedence, so no metadata address is contacted | `object_store` 0.14.3, `aws/builder.rs` |
| `PutMode::Create` sends `If-None-Match: *`, retries a 409 and maps a 412 to `AlreadyExists` | `aws/mod.rs`; the S3 guide on conditional requests |
| `with_fsync` syncs the file and its directory, and a deletion does not remove an empty `files/` | `local.rs` |
| `FlightData` has its header in field 2 and its body in field 1,000. A ticket with an `expiration_time` must be repeatable | The generated protocol in `arrow-flight` 60.3 |
| The error bound in `docs/design/exact-search.md` | The linear form and the 8-bit range of `Wx` were derived again, and the constants compared with `codes/`. The rounding budget was only read |

The S3 client's timeout of 30 s was undocumented, although a whole segment is one request.

Wrong guesses: Arrow does not allocate a compressed buffer's declared length up front. A stale garbage
plan cannot delete what a restore brings back, because the restore compares a protection that the
plan saw. A hedged reply that is only partly accepted cannot hide a row, because the rows that filled
its quota are real rows of the snapshot.

### A second check

This one also read etcd's issue tracker, and ran the deployment tests with three etcd versions. These assumptions were wrong:

| Assumption | Evidence | Change |
| --- | --- | --- |
| A read with a lower revision proves a rollback, so the node exits | etcd issue 20418: stale reads after a pause, fixed in 3.4.42, 3.5.28 and 3.6.9. Simulated, not reproduced | The read is repeated through the log. A stale read that no node can recognize remains a documented assumption of P5 |
| Reads resume with the election | etcd issue 9566; reproduced | logged-reads.md |
| A watch is current while the node can reach etcd | etcd's API guarantees put no bound on a watch's delay; reproduced | watch-lag.md |
| A learner can be added while a quorum exists | Reproduced with five members | etcd-rejoin.md |
| `etcdctl member list` needs no quorum | Later clients request a linearizable list | etcd-rejoin.md |
| `etcdctl endpoint status` has fixed columns | A third-party tool that imitates newer releases has four more before "is leader". Not run with 3.6 | The column is searched for |
| Cancelling a Flight call affects no other call | `h2` 0.4 closes a connection that has over 20 cancelled calls that were not yet accepted, as a paused node's has | The limit is 4,096 |
| S3 answers 404 for a missing object | The AWS SDK guide: 403 without `s3:ListBucket`, so a new store could not be initialized | The permissions are documented |

These held:

| Assumption | Checked against |
| --- | --- |
| A watch that starts at the compacted revision can miss a deletion, so it starts one earlier | etcd issue 18089 |
| A former leader acknowledges renewals from its own state | `LeaseRenew` in etcd 3.4 |
| A transaction with a write in either branch is logged | `isTxnReadonly` |
| A `PUT` that timed out is repeated, which is harmless with unique names. Deletions are sent 1,000 at a time | `object_store` 0.14.3, `aws/mod.rs` and `client/retry.rs` |
| A connection has no limit on concurrent Flight calls | `tonic` 0.14 overrides `hyper`'s default of 200 |
| An endpoint without a location is redeemed at the same service, and `ordered` gives the endpoints' order | `arrow-flight` 60.3. A client may ignore `ordered`, but gets one endpoint unless it asks for more |

`systemd-analyze verify` (systemd 252) accepts both instances of the unit. Their commands also started, served
`status` and stopped with status 0 as an unprivileged user, with an empty environment and a read-only root. The unit has
still not run under systemd itself.

## Fuzzing

`crates/pinrank-table/tests/fuzz` mutates valid inputs, and fails on a panic or on 160 MiB of
allocations. It has no coverage guidance, so that it runs on stable Rust under `cargo test`.
With `PINRANK_FUZZ_SEED=1`:

| Decoder | Inputs | Accepted |
| --- | --- | --- |
| Read requests in JSON | 1,000,000 | 75,006 |
| Read requests in the native protocol | 1,000,000 | 172,863 |
| The JSON of page tokens | 1,000,000 | 69,064 |
| Predicates, also evaluated | 1,000,000 | 90,631 |
| Update values, also applied | 1,000,000 | 67,498 |
| Write commands | 1,000,000 | 75,882 |
| Column types | 1,000,000 | 71,002 |
| Written rows, from Arrow IPC | 1,000,000 | 244,540 |
| Blob requests, with their frames and signatures | 1,000,000 | 502,113 |
| Blob replies | 1,000,000 | 343,932 |
| Whole connections to an RPC server | 10,000 | 4,400 |
| Segment metadata | 1,000,000 | 95,741 |
| Pack lists | 1,000,000 | 548,637 |
| Log entries, also applied | 1,000,000 | 157,195 |
| Checkpoints | 1,000,000 | 110,934 |

The segment test first mutated pages too. Input 29,596 of seed 0 then requested 8.6 GB before it was
refused. That is 2³¹ values of 4 bytes, so the cause is probably a page's value count, which the
Parquet library would have to check. It is not fixed: only nodes write segments, and a file's checksum
is verified before it is decoded. The test now mutates only the metadata. The bodies of messages that
need the node role are not fuzzed.

This was fixed later. The library does not expose a page header before it decompresses the page, so
`segment/page_headers.rs` parses the headers first. It bounds the decompressed size by LZ4's ratio, a dictionary's
count by its size, and a column's values by the segment's size in the catalog. The writer runs the same check, so a
library upgrade cannot commit a segment that readers refuse. The test mutates whole segments again: seeds 0, 1 and 2
passed 1,000,000 inputs each, of which about 113,000 were accepted.

## Structure

- `run_blocking` existed four times and `advise_huge_pages` twice. Both are now in `pinrank-core`.
  Storage's own `run_blocking` was removed later, and the RPC and HTTP servers now share one accept loop.
- A search for repeated lines found 34 short pairs. Most in Rust are trait signatures, field lists and
  metric declarations, which a shared helper would not shorten.
- One unused workspace dependency and twelve needless exports of `pinrank-table` were removed.
- Every stored format has a version (`docs/reference/storage-format.md`). All catalog values share one version
  byte over `postcard`, so only the stored tables in `crates/pinrank/tests/fixtures` would show that a
  stored type was changed by accident. They hold no log entry or checkpoint that is large enough to be a file.

## Second review

Another model that wrote none of the code read every shipped crate and the Python package at commit 25ead31, and
compared `docs/` with them. It did not read the tests, nor most of `pinrank-bench` and `benchmarks/`.

Both defects were found by reading. The review reproduced neither, and their fixes added no test.
The first was reproduced later, by `delayed_write_never_leaves_a_confirmed_pin_unprotected`.

| Defect | Fix |
| --- | --- |
| **P4.** After a write with an unknown outcome, a range lease attached its timer to a new catalog lease. The first write could still be applied, and move the timer to a catalog lease that nobody renewed. The node would then rely on a range lease that had expired | bf05223 |
| An S3 cache's four concurrent downloads each counted the same free bytes, so a full cache wasted downloads | 25ead31 |

Ten modules had their own code to register metrics; they now share `define_metrics!`.
Listing a snapshot's segments, requiring one of them and listing its live rows were each written more than once, and
are now methods. No dependency is unused, every `unsafe` block has a sound reason, and both switches that are off by
default have their explanation.

### Left as they are

Scan loops and protocols were not restructured, so that measurements and fault tests of this commit stay valid.

- The storage controller's election repeats the logic of `Membership::run_duty`.
- `confirm_replicas` records the time at which it ends, although it confirmed some files at its start.
- A cancelled `GetFlightInfo` keeps its lease for the whole TTL of 600 s, and an HTTP page that timed out for 300 s.
  That delays garbage collection.
- Read-ahead can hold four blocks of IDs of 4 MiB each, while a read reserves 8 MiB for its blocks.
- `hedge_late_transfers` has many branches, and several modules have their own moving average.
- In the index, `scan/source.rs` defines `Block` while `scan/block.rs` defines its scanner, and the prefix kernels'
  `RUNS` is unrelated to the prefilter of that name.
- Only tests call `Catalog::get_lease_ttl`, `Membership::get_node` and `Mirror::refresh`.
