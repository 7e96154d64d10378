# Takedowns that wait for no upload

## Problem

A commit's log entry and history record are files above 64 KiB, and one task for each table uploads them. So an outage of the store stopped
[small takedowns of long IDs, and all writes behind a large one](bugs/small-takedown-needs-store.md). The rejected options were reasoned about, not built.

## The payloads of small writes

| Option | Verdict |
| --- | --- |
| Define a small write by its bytes | Weakens the promise: 256 IDs of 256 bytes would need the store |
| Compress the IDs | Random IDs do not shrink, and earlier releases could not read the entry |
| Raise the limit for every payload | Merges and checkpoints would put five times as much into etcd |
| Upload, and store inline after a timeout | Each such takedown waits for that timeout in an outage |
| **Inline for a group with a small write** | Chosen. Every release reads an inline payload of any size |

Admission uses an estimate, because encoding a large entry twice would delay the queue. Small writes alone share a group up to 256 KiB, and with other writes up to
56 KiB, since their acknowledgments can list 1 MB of IDs and a transaction has 1,400 KiB. The group's inline limit is 64 KiB plus twice its estimate, so an error
of the estimate causes no upload.

## The uploads of other writes

| Option | Verdict |
| --- | --- |
| Upload before the queue | The entry depends on its base version, and on the other writes of its group |
| Fail the upload after a timeout | A slow store would refuse every large write |
| **Detach the group from the queue** | Chosen. Its transaction compares the head like another node's, so no new state is needed |

A group is detached once a small write has waited 0.5 s. It then usually loses its comparison, and uploads again. Each lost comparison multiplies that write's timeout by
four, so steady takedowns cannot starve a slow upload. In an outage the upload fails without a comparison, and the timeout does not grow.
