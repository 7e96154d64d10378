# Brief leases keep the log instead of checkpoints

**Problem.** The collector trims the log up to the floor, so each older leased version needed a checkpoint of up to 64 KiB. HTTP pages lease a
version for 330 s, and takedowns create 5 to 20 versions a second. So there were [thousands of checkpoints](bugs/leases-stall-collection.md), each
of which replaced a log record of about 100 bytes.

| Option (only the chosen ones were built) | Assessment |
| --- | --- |
| Never trim the log past a lease | One forgotten lease of 30 days would keep every later version's files |
| Decide by the lease's TTL | A short lease can be renewed for days, and a long one can be released at once |
| At most 16 new checkpoints in each collection | An erasure collects every 2 s, so they would still accumulate |
| **Of the versions with only leases younger than 10 minutes, checkpoint the oldest 16** | Chosen. Up to 16, nothing changes. An erasure needs only the oldest one after its purge. A version that is leased again and again uses one of the 16, and holds no log |
| Halve the catalog's page after a timeout | Each listing would fail several times more slowly while etcd is down, and each view would still transfer all values |
| Cache the decoded checkpoints | Tens of megabytes for each table, and old formats hold plaintext values that an erasure must remove |
| **A view has only the keys of the checkpoints** | Chosen. The inventory of the collector and of the controller keeps the few file names of each, by its revision, and reads each value once |

No condition of a deletion has changed: the base version never passed a protected version without a checkpoint. The limit is fixed at the start of a
collection, because leases that keep ending would otherwise make new checkpoints due forever.

The first version went by the age of the leases alone. An independent test then kept 17 versions leased in turns of 20 s, and the 17th held the log for good. A version that left retention
over 10 minutes ago now counts as old. The collector samples the floor in its memory, so a restart only delays that.

Tags and old leases still get a checkpoint each, so that path had to become linear too. The catalog lists only forward. `find_checkpoint` therefore lists
at most 32 keys from the start, as one call before, and with more it searches growing ranges that end at the version.
