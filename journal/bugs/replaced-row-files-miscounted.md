# The capacity check miscounts the files of replaced rows (open)

**Found by** two independent models, which tested the operator's tools and the check of upserts against the search nodes' disks.

**How it showed.** With 64 MB of search memory and 200 MiB of disk, the second merge of one 150 MB feed was accepted, and searches got
`OVERLOADED` for 1 to 4 s. With 32 MB and 200 MB, the fifth replacement of a 31 MB table within 2 s was refused, although the space was free 5 s later.

**Cause,** by reading. The check compares a write's net growth with the free space. A replacement has no net growth, but its old row files are still
on the disk. And the free space omits the files that the node would delete on demand.

**Why it is open.** Both were found too late to test a fix, and none was tried. The refusal is new with the check of upserts. That check stays,
because an upsert that exceeds a node's memory is worse than a brief refusal. A fix would report the reclaimable bytes, and count a replacement's whole size.

**Test.** None. Both cases depend on when the node deletes replaced files, so a strict expected failure needs control of that.
