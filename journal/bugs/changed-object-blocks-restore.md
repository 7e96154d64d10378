# One changed object blocked a whole restore

**Found.** An independent model that tested references deleted one of 20 referenced objects. The export succeeded, and
its import restored no row.

**Cause.** A chunk is one write, and a write is refused whole.

**Fix.** A chunk of an export that is refused for an object is bisected. Each refused row is printed and stays
uncommitted in the progress file, and the import exits with 1, so a repeat adds only those rows. A null instead of the
reference would change a value, and an unchecked record would break the rule that a write verifies it.

**Tests.** `test_changed_object_does_not_block_the_restore_of_other_rows`.

**Cost.** Each changed object takes up to two writes for each halving of its chunk.
