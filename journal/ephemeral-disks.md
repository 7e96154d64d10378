# Ephemeral disks

## Problem

One search node stopped on SIGTERM and returned with an empty disk, as a container does. No erasure finished afterwards, because its former disk
might still have the rows. The options were reasoned; the cost of the encryption was not measured.

## Making the disk harmless

| Option | Verdict |
| --- | --- |
| Delete the caches on SIGTERM | Covers no crash, and a large cache outlasts the grace period |
| No caches on disk | Search nodes need local files for the rows that do not fit in memory |
| Files without names | One descriptor for each cached object, and the plaintext stays on the device after a power loss |
| AES-GCM in blocks | Changes every offset and length, for an authentication that the checksums make unnecessary |
| **AES-256-CTR with a key in memory** | Chosen. Any range is read alone |

A pack or a referenced object never changes, so its key is derived from its name. A search file is written again after a refit, and two texts under
one key stream reveal their difference, so it starts with a random nonce. The encrypted files have their own directory, which every start deletes:
a process without the option would otherwise serve ciphertext until the checksums failed.

## Knowing that the process has ended

A paused process still has its key, so silence proves nothing.

| Evidence | Verdict |
| --- | --- |
| A refused connection | A firewall causes that too |
| Another node at its address | The first version. The address of a paused container or a suspended machine can be given to another |
| **Another node at its address, in the same network namespace of the same boot** | Accepted: two sockets cannot listen there. The namespace's number is reused only after all its processes have ended |
| **The process's own last write to the catalog** | Accepted. It exits within milliseconds, and the controller acts on its next check |

The controller then makes the same declaration as an operator, so no other code knows of ephemeral disks. That keeps a worker in the placement map for good,
which daily replacements would grow without limit, so it removes such a worker ten minutes later.

In the scenario above, an erasure now finishes in 4 s.

The option needs format level 2. After a downgrade, 0.2.0 would write plaintext under a record that still calls the disk ephemeral.

**Wrong first version:** the proof that a process had ended compared advertised addresses. A second node with the same `--advertise` and another `--listen` then ended the wait for a paused one,
as an independent tester showed. The record has the bound socket too.
