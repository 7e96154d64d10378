# What `gc` must report before an erasure is complete

## Problem

`gc` without blockers is the operator's evidence that erased bytes are gone. It looked only at versions and at marked workers.
A coordinator that died during an upsert left its copy of a blob on 3 disks while `gc` reported nothing. Reading the code gave the
other cases.

| Where the bytes were | Now |
| --- | --- |
| An open upload | Reported if it was open at the call and still is 3 s later |
| A fenced upload, before the next round or on an offline disk | The fence writes a pending deletion in its transaction. The round turns it into markers for the silent workers |
| Files that a paused owner writes after the fence | A record of the fence lasts until the owner drops the upload, or is known to have terminated, and then becomes a pending deletion |
| A worker whose address has another disk | Its marker stays until it is drained. The old disk may only be unmounted, or the address reassigned |
| A former worker beyond the newest 64 | The limit is gone |
| Noncurrent S3 versions | Deleted, or reported |

Bytes move from an upload to a tombstone or a pending deletion, and from there to a marker. The report reads them in that order.

## Which uploads

Reporting every open upload would never give a clean report under steady writes. Reporting those from before the purge would miss
a row that was never committed. An upload does not name its table. So a bulk load of another table is a blocker while it runs:
a false alarm that names its cause, instead of a false assurance.

## Offline owners

The record of a fenced upload first expired after its owner had been offline for an hour, and was no blocker while the owner was
offline. Both were guesses: a suspended machine resumes after any time, and a node that is cut off from the catalog alone still
reaches the store. Workers could refuse the files of a closed upload, but a bucket cannot. So the record is now a blocker until
evidence ends it: the owner's answer, a drain, or an address that refuses connections or has another node. Without the last two,
every killed coordinator would need an operator, so the upload record (format version 2) now names the owner's address. A machine
that vanishes during an upload still needs one `pinrank drain`. A firewall that answers with resets looks like a terminated process;
files that such an owner writes later are left to the periodic search for orphans.

## Two controllers

A controller marks the workers that leave a group and then proposes the map. In between, a second controller could inspect the old
map, find the worker clean and remove the marker.

| Option | Result |
| --- | --- |
| Markers and map in one transaction | Rejected: a rebalancing can mark more than 128 workers |
| Mark again after the proposal | Rejected: a crash in between leaves the same hole |
| The marker names the epoch that an inspection must have reached | Rejected: a new format, and a marker whose proposal is never sent stays |
| Store the inspected map's successor, even an unchanged one, before removing markers | Chosen: the other proposal then fails. One more write of the map when a marked worker is found clean |

## S3 versions

`object_store` cannot list or delete versions, but it signs URLs with extra query parameters, so three plain requests suffice.

| Detection of versioning | Result |
| --- | --- |
| `GetBucketVersioning` | Rejected: it needs a permission that existing keys lack, so their unversioned buckets would get a blocker |
| The version ID of the store's identity object | Rejected: it misses versioning that was enabled later |
| Write and delete an empty object, then look for its delete marker | Chosen. 3 small requests for each batch of tombstones |

My first design deleted every version behind a delete marker during `gc`. If someone has deleted a live file by mistake, that
destroys its only copy. Versions are therefore deleted only for tombstones and for proved orphans. The controller's store sweep does
the latter, which also removes the versions that release 0.1.0 left.

The tests run on MinIO, with enabled and suspended versioning, a listing of two pages and a legal hold. They do not cover a missing
permission or Amazon S3 itself. Restoring the removal of a displaced worker's marker fails its test.
