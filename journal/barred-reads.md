# Reads that depend on a barred row

## Problem

A read of an older version was refused when it was about to return a barred row. An audit recovered such a row's label with a
read token in 12 calls: `count_rows("id = 3 AND label = N")` returns no row. The counts of `min_score`, and the ranks after an
`offset`, reveal the row's score for any query in the same way, and so its vector.

## Options

| Option | Result |
| --- | --- |
| Refuse a read whose whole result contains the row, whatever `offset` and `limit` are | The obvious fix, and no fix: `PERMISSION_DENIED` for label 3 and a count of 0 for all others is the same answer. The old refusal of a search already told whether the row was among the first `k` |
| Evaluate the read without the barred rows | It reveals nothing, but the result is not that of the version that it names (P1, P3) |
| **Refuse unless the request excludes the row by its ID** (chosen) | The outcome depends only on the request, the bars and which IDs the version has, and `list_takedowns` gives the bars anyway |

A request excludes a row if `ids` omits it, or if an outer `AND` operand of `where` reads only the ID column and is not true for it.
`Predicate::restrict_to_columns` already computed that. The check runs once, before any ranking, so the check of each block is gone.

The price is that one takedown closes the searches of all earlier versions with that row to tokens below admin, until they add
`id NOT IN (...)`. That includes the resume of a stock Flight stream by `version`. Leases, pages, tickets and the Python and Rust
clients' resumes are not affected. A scan or search that bars may bind lists all bars once; this was not timed.

## Tickets

`GetFlightInfo` replaced its lease by a version, so `DoGet` applied every takedown up to that moment.

| Option | Result |
| --- | --- |
| Put the lease into `lease` | The stream would end with the ticket, after 10 minutes |
| Sign the last binding version into the ticket | Revoking the token would not end the exemption |
| **Name the lease beside the version** (chosen) | The stream takes its own lease, which inherits the exemption. Once the ticket's lease has ended, it is a read by version |

A ticket now reveals a lease ID, on which the next ticket can be planned. On a tagged version that chain would keep the exemption
for ever, so a lease that is taken under another inherits its deadline. That alone did not end the chain in the test, in 60 s: a timer
has a margin beyond the deadline, which was enough for the next grant. A grant after the deadline is now refused.

## Conditional writes

An update or delete with `where` and `base_version` conflicted only if a row that was taken down since had matched in the base
version. So a write token could test that row's values, with dry runs too.

| Option | Result |
| --- | --- |
| Conflict on every takedown since the base version | It reveals nothing, but stops such writes in a busy table |
| **Ignore the rows whose IDs are barred at the head, if the selection has a predicate** (chosen) | The outcome does not depend on their values. It was first rejected as a weaker guarantee, but the write can neither change nor revive such a row, so it undoes nothing |

A write that names a barred ID without a predicate still conflicts: that depends only on whether the base version has the ID.

The check compares each head with the last verified one, not with the base, so dropping a barred row there would miss the conflict
if its bar is lifted before the commit. The row's hash is kept instead. A rebase over a lifting or a new bar file is then stale, and
the row is compared again. A new bar of a selected row changes the selection, which already made the rebase stale.
