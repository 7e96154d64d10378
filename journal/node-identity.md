# A damaged node identity

## Problem

A node with a corrupted `identity.json` refused to start. Worse, the file has no checksum: a changed digit of the
node ID would have made it a new node, which deletes the replicas of groups that it does not belong to.

## Options

These were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| Join as a new node | It discards its replicas, which may be the last ones, and would join any cluster |
| Look the ID up in the catalog by address | It trusts the catalog that the identity is meant to verify |
| A second file with a checksum | The fault that found this damaged every file |
| **A copy in the name of an empty file** | Chosen. Replicas keep their metadata in names too. It costs one rename, under the same directory fsync |

The name has a checksum and wins over the JSON, which is then rewritten. The cluster ID and the highest revision
survive, so a restored node still refuses a foreign or rolled-back catalog. If both copies are damaged, the node
refuses to start, as before.
