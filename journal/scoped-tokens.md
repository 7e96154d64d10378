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

## Leases

Every lease records the token of its request, including those that the server takes for streams, pages and tickets,
because their holders can renew them too. A revocation first writes its key and then releases the leases. Each grant
compares that key's absence, so a node that has not yet seen the revocation cannot grant one after the release.

The maximum age needs no sweep: each restart of a lease's timer is cut to its deadline. The first design stopped there,
and limited nothing. A leased version can be pinned again, so a reader could chain leases. A lease on a version that only
other leases keep readable now inherits their last deadline.

A `ttl_seconds` above the maximum age is refused rather than cut, because a job that asks for a week should learn at its
start that it will not get one.
