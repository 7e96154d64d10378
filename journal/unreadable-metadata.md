# Rounds with an unreadable metadata file

## Problem

The listing of live files had to be complete or fail, because the controller deletes what is not listed. So one unreadable pack
list failed every round. The controller's cache hid that until a restart. Then nothing was repaired, not even the pack list, whose
three damaged copies had a correct majority. Another table went from 3 copies to 0 under single disk losses. Dropping the damaged
table did not help, because its collection needed the same file.

## Options

| Option | Result |
| --- | --- |
| Skip the file, and delete no orphan | Loses data. A move is a deletion too: it completes without the unlisted packs, and the old members delete them. Measured below |
| Also complete no move | Rejected: no drain could finish, and the hidden packs would never be repaired |
| Count every committed file on a disk as live | Chosen. A replica's name has its group, length and checksum, so a second request to each worker repairs and moves the hidden packs |

The remaining question is a member that does not answer. My first rule completed a move once half of the members had answered.
It is wrong, because the faults are correlated. With 2 replicas, let A return with an old disk while B is offline. That alone makes the
pack list unreadable, and hides a pack that only B has. The move completes, and B deletes the pack when it returns. So every member
must answer or be discarded, and at least one must answer. The new members get their copies in the meantime, and a drain does
not take them away.

Garbage collection deletes what it can prove dead, and records in the same transaction that orphans remain. The controller finds
them once the listing is complete. It does not trim the log behind an unreadable live checkpoint, which that log could rebuild.

Orphans from after the damage could be deleted safely, since a file cannot reference a later one. I left that out: they cost only
space, and `gc` reports them.

## What the tests catch

The simulation now commits packs behind a pack list, damages or destroys all its copies, and restarts the controller and a worker
meanwhile. Each rule was reverted by itself, with the default 3 seeds:

| Reverted rule | Simulations, with 1 and 2 replicas | Directed test with an offline worker |
| --- | --- | --- |
| The listing names the file instead of failing | both fail: the status never names it | fails |
| Files on disks count as live | both fail: packs lack copies | fails: a pack is lost |
| A move waits for silent members | pass | fails |
| No orphan is deleted | pass | passes |

The simulations miss the third; the directed test keeps a worker offline for several rounds. The fourth is hidden without a store,
because the second request lists the packs, so no worker reports them. It matters with a store, and
`store_keeps_the_packs_of_an_unreadable_pack_list` was added for it.

## Table tags

One unreadable table still blocked the erasures of all others whenever a sweep was owed, because no orphan could be told from its hidden files. Three fixes had each freed one case.
The root cause was that a file's name said nothing about its table.

| Where the table goes (by reasoning) | Assessment |
| --- | --- |
| A catalog record for each upload | Millions of permanent keys, and a restored catalog lacks those that matter |
| Half of the upload's 48-bit nonce | The nonce keeps two histories from reusing a name. With 24 bits, a million uploads after a restore would collide with a chance of 6% |
| **12 bits of the 32-bit sequence number** | Chosen. Names stay opaque to 0.2.0. Two tables with one tag block each other as before, and files beyond an upload's 524,288th have no tag |

A sweep with an incomplete listing deletes the orphans of readable tables. If every file that it keeps has an unreadable table's tag, it replaces its record, or a worker's marker, by a deferred
one that blocks only that table. When the table is readable or gone, the record becomes pending again, and the ordinary sweep runs. The earlier fixes remain for files without a tag.

The cost is a rule for later features: tables must not share files, unless those are written without a tag.
