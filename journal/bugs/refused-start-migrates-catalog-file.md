# A refused `cluster up` migrates `catalog.db` (not fixed)

**Found by:** A model that read the code. Another reproduced it with both releases.

**Symptom:** The new release refused a wrong `--store`. The previous release then refused the directory: "it has format version 2".
The new release starts once the option is corrected, and no data is lost.

**Cause:** `cluster up` migrates the file when it opens it, and the nodes need the open catalog to check their settings.

**Options,** by reasoning: Migrating at the first membership would make the server write both formats, and the checks against a foreign
write-ahead log assume that a file with new writes has a checksum. Neither that nor undoing the migration helps a catalog of 0.1.0, whose
values [get checksums before those checks](refused-upgrade-stops-nodes.md). The upgrade steps already require a copy for a downgrade.

**Test:** `test_refused_start_keeps_the_format_of_the_catalog_file` is an expected failure.
