# One hedge loop, and why two ways to elect remain

## Problem

Reads of files, the client, the catalog client, uploads and commit forwarding each had a loop over concurrent attempts. They differed by accident:
in whether the failure of an older attempt starts another, and in whether a refusal waits for attempts that may still commit.

## Design

`pinrank_rpc::hedge` has the loop. A caller supplies the candidates, when an attempt is late, and one of four recoveries for each failure.
A trait with one method for each decision was rejected: its boilerplate exceeded the loop that it replaced.

| Lines before the tests | Before | After |
| --- | --- | --- |
| `hedge.rs` | 36 | 72 |
| The client, which also gained about 45 lines to hedge by latency | 296 | 323 |
| The catalog client | 211 | 210 |
| Uploads | 239 | 245 |
| Commit forwarding | 218 | 208 |

**Wrong guess:** that this would shorten the code. The loops were small; the rules about unknown outcomes are what is long, and they
really differ. The gain is that the rules for starting and cancelling attempts exist, and are tested, once. A forwarded write that is refused
now waits for its other execution instead of reporting an unknown outcome at once.

Searches and blob transfers keep their own loops. They hedge parts of a request, so no single attempt wins.

## Elections

`Catalog::run_as_leader` is the only election that uses the catalog. `Membership::run_duty` and the storage controller rank the live members instead.
By reading, neither can use it:

| User | Needs |
| --- | --- |
| Lease expiry | Three observers at once. A single leader would restart every TTL at each election ([lease-expiry.md](lease-expiry.md)) |
| The storage controller | An address that every node computes from its member list, without a catalog read |
| All of them, and the status evaluation | A preference for coordinators without other roles. A campaign is won by any candidate |

## The size of the search path

The aim was fewer than the 5,109 lines of e4fb4e4. **It was not reached.** That count's list of files was not recorded; this one comes close to it.

| Lines before the tests | e4fb4e4 | With assigned shards |
| --- | --- | --- |
| `scatter/` | 2,372 | 2,499 |
| `coordinator/read/` | 1,487 | 1,572 |
| `search/placement/` and `search/ownership.rs` | 430 | 1,063 |
| `client/`, `policy/` and `hedge.rs` of `pinrank-rpc` | 793 | 844 |
| Total | 5,082 | 5,978 |
