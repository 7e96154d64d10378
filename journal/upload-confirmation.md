# Confirming an upload's replicas

## Problem

Repair covers only committed files. So an upload accumulated the disk losses of its whole duration, and its commit
was acknowledged with fewer copies than `--replicas`, or with none. In the test, two of three disks are emptied
during an upload of 100 MB; the old code acknowledged it with files missing from those disks.

No protocol can promise all copies at the instant of the acknowledgment: a disk can fail while the reply is in
flight. It can promise that all copies existed after the upload ended.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Compare the members' catalog records in the commit | A member outlives its disk by its TTL, and a transaction has 128 comparisons for up to 1,000 workers |
| Ask the workers, and refuse the commit if a copy is missing | One dead worker of 400 would fail every running bulk load |
| Write the file again to another group | The writer no longer has the bytes, and segments already hold handles that name the group |
| Wait for repair after the commit | It cannot refuse a commit whose files are gone |
| **Ask the workers, and move the group of a lost one before the commit** | Chosen. The joiner copies the file with the ordinary repair code |

It costs one call to each holder for each upsert. Takedowns skip it, because their files are under 250 ms old.

## Wrong first version

It asked about all files until one pass found everything, replaced any worker that missed one 4 s timeout, and repeated
the check if the commit had then waited 5 s. The tests passed. But in a bulk load hundreds of workers have saturated
links, so some worker is late in every pass, and each would have started moves that add load. This was found by
reasoning, not observed. Now only incomplete files are asked about again, the wait for a live member grows with the
upload's size, and the limit in the queue is a minute.

## What it does not do

A worker checks that the file exists with its length, and does not read it. Silent damage is left to scrubbing.
Until the move completes, a joiner's copy is dropped if the joiner is drained; `status` does not count that copy.
