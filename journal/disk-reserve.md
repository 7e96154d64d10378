# The disk reserve depends on a file's purpose

## Problem

Any file of up to 256 KiB could use the whole reserve, on the assumption that small files are takedowns. Upserts of one 200 kB image
are small too. They filled a 200 MiB file system, and then the embedded catalog on it could not record a delete or a drop, and the
node could not restart. Nothing was logged.

## Decision

A lower size limit would only take more upserts to reach the same state. So an upload states its kind: inserts never use the
reserve, small rewrites half, and metadata three quarters. Metadata has no size limit, because a collection needs a checkpoint before
it can free anything; a large one used to be refused. No file uses the last quarter.

On the same file system, upsert 897 is now refused with 21.1 MB free. Then 877 deletes, a search, `drop_table` and a restart succeed.

Repair and small updates first shared one half of the reserve, so a repair could leave a takedown by `update` no space. Small
updates now have an eighth that repair cannot use.

## Purges

A purge failed if one pack and its segments exceeded half of the reserve, which is a twentieth of a small disk. Refusing disks whose reserve is below the largest possible step would
exclude all under about 6 GB. So a worker keeps room for its two largest files instead, which on a large disk are within the reserve anyway. Twice the largest
file, my first rule, refused an insert that fitted, and applied to caches by mistake. A directory store has no inventory, and keeps the limit.
A step that still does not fit rewrites one of the pack's segments at a time.

A purge's ordinary jobs could use the reserve too, and its small steps waited for leases only after each job. So every restart, and every further erasure, could leave more replaced files
behind a lease, until other tables could not erase. Now only the small steps use the reserve, and each waits for the leases of earlier replacements before it starts.
