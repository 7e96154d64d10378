# Which cluster may delete a backup, and whose takedowns apply to it

## Problem

0.3.0 and the first fixes of it inferred from the location whether a restored table was a drill or the successor of a lost site: a successor's sources stop writing.
Two independent tests found seven inputs on which that inference was wrong, and each fix added a condition: a drop, a drop of a copy, an earlier successor, a new series of the source, a series of 0.3.0, a table of the restoring cluster.
Four more stayed open. One cannot be closed: a drill beside a stopped production writes the same objects, in the same order, as a real successor.
So the inference is deleted, and the operator, who knows, says it.

**A cluster neither deletes another's backups nor applies its takedowns to them unless the operator names them.**

| Decision | Before | Now |
| --- | --- | --- |
| `--keep`, `--erased` | Also the backups of stopped sources, up to the restored one, unless one had dropped its table or had a running successor | This cluster's backups under that name |
| Takedowns of a table in another cluster | Applied unless its source had written since | Undecided, unless the backup's table was restored from it |
| The default backup of a restore | The newest, unless two clusters' periods overlapped by their clocks | The newest, unless two clusters have backups of that name |
| What `--erased` names | Marked backups of related series, or all without an own series | Every marked backup of that name or of a source |

This deleted the restore's record of its sources, `succeeded_sequence`, the three rules about drops, `is_unrecorded_source`, and the last two comparisons of two clusters' clocks in these decisions.

## Options

| Option | Verdict |
| --- | --- |
| Another condition for each open case | The drop under 0.3.0 and the drill without a backup have one each. The silent production has none |
| `restore --take-over`, recorded in the series | A drill rehearses the runbook, with that option |
| Only this *incarnation* prunes | The simplest. But after each rollback `--erased` would fail, although the earlier incarnation is fenced and cannot need its backups |
| The same cluster ID | A recovery drill on a copy of the store has production's ID |
| **The same cluster ID and the same physical store** | Chosen. A recovery claims the store, which stops the earlier incarnation. A copy stops nobody |

A store is told from its copy by the attributes of its identity object, which the store's own checks already use: the inode or the ctime, or the URL and `Last-Modified`. My first idea was the URL alone,
but a drill's machines naturally mount their copy at the same path. A feed reads the attributes once, and goes on without them while the store is down. An unknown store counts as another, so an error costs an option, not data.

The same test decides whether a recovered cluster continues its series before `upgrade finalize`. It always did, since a restore by 0.3.0 ignores a second series. So the rehearsal of an upgrade on a copy of the store
wrote into production's series. Now it continues only on a store that is known to be the same.

## What the rule needed besides

- **The lost site's backups now outlive the new site's `--keep 0`,** which deletes the takedowns that they need. That prune is refused while stopped sources have backups and the table has takedowns of its own.
  Once no related backup remains, it also deletes the sources' empty series, so the location still ends empty.
- **An interrupted prune by ID** leaves files whose backup is no longer listed. The successor's schedule used to clean them. Every prune now cleans the sealed series of its stopped sources.
- **A failed backup of the lost site** leaves files that no ID names. I had argued that a series with an erased row always has a marked backup. The model refuted that in 3 of 111 seeds:
  a backup failed, a row of it was erased, and the only complete backup followed. `--erased` now seals a stopped source without marked backups, and deletes the files that no backup needs.
- A refusal by the wall clock preceded the minute's wait. For a source that the cluster has recorded, the wait alone decides.

## What cannot be fixed

A clone on a block-level snapshot has every attribute of the original. We first believed that of [every clone without a store](cluster-forks.md). While the original is down, the clone's catalog, store and location equal those after a real rollback.
A refusal there would refuse every rollback of such clusters. Once the original writes again, its progress shows the clone, as before.

## Costs

- After the loss of a site, its backups stay until they are deleted by ID, and until then a restore needs `--backup-id`. So does a recovery from a replica of the store.
- The restore of a lost site's backup is refused once for each later site that has taken rows down. It keeps its files meanwhile.
- Before `upgrade finalize`, a recovery that is not known to keep its store starts a series. A restore by 0.3.0 of an earlier backup ignores its takedowns, and prints a `takedowns_until` that says so.
- One request to the store for each new series, and for a prune after a rollback.
