# A paused compaction wrote an erased value after the erasure had finished

**Found by** an independent model that tested the core.

**Symptom.** A coordinator was paused during a patch compaction while a patched row was erased. It then wrote a file with the erased caption, which was never committed but stayed for up to 35 s.

**Cause.** An erasure waits for the uploads that began before it expired the old versions. The compaction read its rows first, and began its upload after that.

**Fix.** A write that copies rows begins its upload, and then checks in the catalog that their version is still protected. Otherwise it starts again from the newest version.
This covers patch compactions, rewrites and delegated rewrites. Only beginning the upload before the read would not do: a node that is paused before both can read files that are expired but not yet deleted.

**Tests.** `commits/late_copies.rs`.

**Cost.** One catalog read for each rewrite and each compacted patch list.
