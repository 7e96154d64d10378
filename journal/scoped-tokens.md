# Tokens for some tables, and leases that end

## Problem

A role applied to every table, so an agency's write token could delete another table's rows. A token never expired.
A revoked token kept its leases, and any reader could renew a lease forever, which blocks erasure.

## Where the limits live

These options were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| In the catalog, read on each request | A round trip for every search |
| In the catalog, mirrored by every node | A node whose mirror lags either refuses a new token or gives it every table. A token from `--secret-file` has no record |
| **In the token's signed text** | Chosen. It costs nothing for a token without limits, whose text is unchanged. The list is limited to 1,500 bytes by the size of a handshake |

Expiry uses the wall clock. The cluster clock stops with the cluster, and is unknown where a token is signed offline.

An action is checked by the `table` or `lease` field of its body, and is refused if it has neither. So a new action is
closed to limited tokens by default. serde also reads a struct from a JSON array, where `create_token ["admin", ...]`
would have passed for an action on a table named `admin`; such a body is refused.

## References

A write token for the table `agency` could store a reference to any object under the nodes' prefixes, and then read it. In a test it
read the photo of another table's erased row. These options were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| Prefixes belong to the table | The token may create its own table, and would choose them |
| Refuse an object that another table references | Needs an index of all URIs, and misses exactly the erased ones |
| No references for a token with a table list | Agencies that deliver into their own prefix could not ingest |
| **Prefixes in the token's signed text** | Chosen. A token with a table list has none unless they are named |

The prefixes are a grant on top of a table list, and cannot restrict a token for all tables. That keeps a rolling upgrade simple: a node of
0.2.0 ignores the extra claim and treats the token as it always did, so the new tokens can be issued before the first node is replaced. It
also keeps a restricted admin from creating a wider token, since a token with a table list creates none.

A comparison of URIs was not enough for directories. An agency that can write to its own directory can put a relative symbolic link to its
neighbour there, which stays inside the node's prefix. The commit therefore opens the file through the granted directory. Later reads need
no grant, because the record has the file's hash.

An upload grants nothing by default, so a new write path that forgets the caller is refused instead of open.

## Leases

Every lease records the token of its request, including those that the server takes for streams, pages and tickets,
because their holders can renew them too. A revocation first writes its key and then releases the leases. Each grant
compares that key's absence, so a node that has not yet seen the revocation cannot grant one after the release.

The maximum age needs no sweep: each restart of a lease's timer is cut to its deadline. The first design stopped there,
and limited nothing. A leased version can be pinned again, so a reader could chain leases. A lease on a version that only
other leases keep readable now inherits their last deadline.

A `ttl_seconds` above the maximum age is refused rather than cut, because a job that asks for a week should learn at its
start that it will not get one.
