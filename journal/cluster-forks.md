# Forks: a copy of a whole cluster

## Problem

Everything that tells two histories apart followed the catalog's incarnation, and only an accepted rollback changes that. A copy of all directories of a stopped cluster has nothing to accept.
It [continued the original's series](bugs/copied-directory-shares-backups.md) with the same version numbers, so a restore skipped its takedowns as already covered.

## Design

**A fork is a rollback that nobody had to accept.** The writer ID is the incarnation's, XOR that of the last fork, and replaces the incarnation in branches, series and receipts.
So no rule of restores or prunes changed. Four things fork a cluster:

| Evidence | Catches | The branch starts | Same cluster? |
| --- | --- | --- | --- |
| The store's identity object has other attributes, or the bucket another URL | A copy of the files, before it serves | At each table's head | No |
| Without a store, a coordinator's `identity.json` has other attributes | The same | At each table's head | No |
| The location has a progress above the feed's counter, whose name the catalog has not announced | A return to a snapshot of the volumes, or files copied over the originals | After the last takedown that every feed of the table had sent | Yes, unless the other goes on writing |
| A series without a feed has a backup whose commit ID the table lacks at that version | The same, for a table whose first backup followed the snapshot | At the start of its present branch | The same |

The fourth was missing at first, and an independent test found that. A series without a feed proves nothing by itself: `prune --keep 0` leaves one while its location is unmounted.
The third comes after commits, so its branch starts in the past. Starting it too early only applies a takedown twice; the sent version is the latest one that both copies provably share.

## Options

Of the rejected ones, only the first and the announcement by process were built.

| Option | Verdict |
| --- | --- |
| Only a random ID for each copy of the store | The first attempt. It missed `--store none`, and every return to a snapshot |
| Only the comparison at the location | A clone that writes before the original takes over its series, and the original forks |
| Fork if the location's counter exceeds the record's by two | A crash between the two writes leaves a difference of one, and so does one backup of the original. The first report had exactly that |
| Store each write's nonce in the feed's record first | Exact, but it changes the record's revision. With a slow location, coordinators that take a feed over would cancel each other for ever. A key beside the record needs no comparison |
| Announce the sending process instead of each object | Built first, to bound the keys. A snapshot with the key of an interrupted step then hid all later writes of that process. The model test failed in 4 of 127 runs |
| Fork at every start of a stopped cluster | It needs no evidence, but every restart would copy each table again |
| Tell a move from a copy by the absence of the old store | A drill on another machine lacks it too |

**A planned move of the store now disowns the earlier backups.** That costs one full backup and a prune by ID. The alternative is that a staging clone deletes production's backups.

**A wrong claim of ours:** [the ownership rule](backup-ownership.md) said that a clone with `--store none` has every attribute of the original. A copy of its files has other inodes, like a copy of a store.

**A wrong guess:** that an import of a later export would miss the copy's takedowns too. Three versions of that test passed without the fix, because an import applies all current bars of the exported table.

## What remains

- A clone on snapshots of the volumes, while the original is down, has the same disks and sees the same location as the original's own restart. No rule can tell equal inputs apart.
- A return to such snapshots leaves no evidence below format level 3, whose progress has no counter, nor for an import: an export names its sources' versions without commit IDs.
- A directory of 0.3.0 with `--store none` has no recorded attributes, so the first start of this release on its copy does not fork.
