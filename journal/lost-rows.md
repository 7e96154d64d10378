# Lost files

## Problem

After 2 of 40 segments had lost all replicas, a search node served them from memory. When it restarted, every search failed for good, takedowns
hung, and `export` could not save the other 95%. Reads retried destroyed disks as `UNAVAILABLE`. The only remedy was to drop the table.

The options were reasoned; only the result was measured.

## Using the search nodes' copies

| Option | Verdict |
| --- | --- |
| Rebuild the same file | A search node has decoded rows. The file has a random salt, and its bytes depend on the Parquet writer's release |
| Keep each segment's file on the search nodes | Doubles their disks for a case that zones make rare |
| **A compaction that takes its rows from the search nodes** | Chosen. Updates already copy rows that way, and concurrent writes are handled as in any compaction. Older versions stay unreadable |

A small segment contains its own pack list, so the two are lost together. A blob handle lacks the pack's length and checksum, which the new list needs.
The workers have both in their file names, and a new call returns them. If a pack is lost too, the rewrite waits for `discard-lost`.

The rewrite does not wait for `declare-destroyed`, because an operator can take longer than a search node lives. It starts when the controller has
given the workers up, which also keeps a short outage from causing rewrites.

## What counts as lost

Deleting rows needs more evidence than failing a read does. A read fails at once if all members of the group are declared destroyed. A row is listed
only if, besides that declaration, every other holder and every online worker has said that it lacks the file, in two passes with the group unchanged.
A former holder can have the only copy, and hands it over between two calls at most once.

## Continuing

| Option | Verdict |
| --- | --- |
| Searches skip lost segments | A wrong top K without an error |
| `export --skip-lost` | A second meaning of a version, in the scan of every node. After a discard the ordinary export does the same, and the earlier version stays as long as retention or a tag keeps it |
| Set lost blobs to null, or drop a lost patch | A row without its patch shows a right that was withdrawn |
| **One commit that deletes the rows by position** | Chosen. It takes the count that the admin has seen, and refuses more |

Deleting the rows does not end the problem: their segments still name the lost packs, so those stay live and `status` keeps failing. The command
therefore rewrites those segments too.

## Result

That scenario without `--zone`, with 4M rows in 40 segments under load, and the 6 workers declared destroyed after 25 s:

| Run | Segments without a replica | Rewritten from search nodes | Rows listed | `list-lost` | `discard-lost` |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | 1. Both search nodes of the other were in the lost zone | 168,924 | 0.5 s | 1.1 s |
| 2 | 1 | 1 | 65,536, all of lost packs | 0.6 s | 1.6 s |
| 3 | 2 | 2 | 67,230, all of lost packs | 0.5 s | 1.6 s |

Runs 2 and 3 then restarted the search nodes without a failed request, and exported the rest. Run 2 reported two wrong rankings from before the discard. The script
had taken the first version with few enough rows for the discard's, and that was one of the initial load. Corrected, run 3 recomputed 41 rankings without a difference.

**A wrong first test.** To lose a segment but not its packs, the test copied the packs to another worker before it destroyed the first. The controller
released those copies at once, as it should, because the member still had its own.
