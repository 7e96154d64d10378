# Contradictions in the manual

An independent model listed the manual's promises at 0.3.0, and found 27 pairs of statements that disagree. Each was checked against the manual and
the code of 0.3.1, by reading unless a test is named. A document was corrected only where it was out of date or incomplete. Where the product falls short, the stronger statement
stays, and the README has the known issue.

## The product was fixed

| Statements | State |
| --- | --- |
| Never a wrong answer; Polars gets wrong rows from `to_dataset()` | Zoned times and NaN are right or refused (test_snapshot_dataset.py) |
| Partitions and pages are readable while the lease lives; with `exclude_takedowns` they expire | [They no longer expire](bugs/takedown-version-expires-under-lease.md) |
| `--wait-replicated` waits for shards to span the zones; it can return before | [It waits](bugs/replicated-before-loaded.md) |

## The product falls short

| Stronger statement | Exception, which the README lists |
| --- | --- |
| A refused write has not committed | A takedown with its own request ID that races a drop |
| A write that changes nothing creates no version | An upsert of equal rows |
| Other tokens do not wait, and stalled consumers keep no memory from others | Floods that grow slowly, and the 5 s before an eviction |
| Inapplicable fields and rows over 64 MiB are refused | Concurrent updates can exceed the size. `request_id` beside `dry_run` [cannot be refused](ignored-options.md), because clients of 0.2.0 send one with every update |
| No restore revives a taken-down row | Takedowns after `takedowns_until`. They are sent after their acknowledgment, so that a takedown does not depend on the backup location. Newly listed |
| Every revoked token stays revoked after a recovery, and at most 10 s are lost | Writes after `complete_until`, for the same reason. Newly listed |
| The history has every write, or the call fails | After `discard-lost` it starts later, which `first_version` shows. Newly listed |
| `status` is healthy only if no problem is known | A coordinator that alone lacks the search nodes |
| `drain --cancel` withdraws any declaration | Only a fetch worker's. Newly listed, as unconfirmed |
| Outgrowing `--search-memory` only slows searches, and exports always work | A full disk can refuse searches. An export that waits 15 s for a substitute does work |

## A document was out of date

| Statements | Correction |
| --- | --- |
| No answer depends on the wall clock; `as_of` and `since` do | The guarantee predates those options, which ask for a time. It names them |
| Repeat after `COMMIT_UNKNOWN`; do not if the writes cannot be compared | The table of errors names the exception |
| A write whose key was 100 ms late cannot be compared; it is hashed with the secret | It is compared unless the secret was replaced. That its hash outlasts an erasure is a known issue |
| A page of changes has 50,000 IDs; 32,768 | 32,768 |
| A blob over HTTP is a URL; the feed has blobs in its rows | The feed has base64 (test_result_limits.py) |
| Only four names are reserved; results use four more | A table may have those columns. A feed that would return one was run, and is refused, as is a count by `_count`. The data model says so |
| What an erasure misses lacks the hashes of imports; a token can confirm a guess | The guarantees list them, as the README did |
| Upgrades are rolling; stop all nodes | That refusal concerns nodes from before 0.2.0 |
| Only a node asks the metadata service; `recover` can | Both are named |
| Bar files are version 1; version 2 | The table of versions has 2 |
| The help lacks `flight` URLs and CSV | It has them |

## No contradiction

| Statements | Reason |
| --- | --- |
| The feed gives `to_version`; an ID that is barred now has null values | The IDs and their order are exact. Withholding the values is the takedown's own guarantee, and the same section states it |
| No file has erased values; etcd's files may keep values of format 2 | The same page states that limit, which concerns only what earlier builds wrote |
| No import brings back a barred ID; it does after `discard-takedowns` or with `--omit-takedowns` | Those are explicit requests for that effect. Another cluster, or a drop by 0.2.0, has no record of the takedown, as the linked section says |
