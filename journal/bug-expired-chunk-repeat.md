# An expired unconfirmed chunk can revive deleted rows

**Found.** The model that built the import reasoned that `--repeat-unconfirmed` undoes later deletes. A test has since
reproduced it.

**Cause.** After an hour the cluster discards the request ID. A chunk that was never committed and one that was
committed and then deleted leave the same table.

**Fix.** None. No client can tell those two histories apart, and `base_version` cannot either: it compares values, and
the base expires too. Keeping request records without a limit would grow the catalog for good, and keep hashes of erased
values. So the import stops by default, and only the explicit option writes. Bars still hold.

**Tests.** `test_repeat_of_an_expired_chunk_does_not_revive_a_deleted_row` is expected to fail.
