# Some partitioned inputs are joined in the wrong order

**Found by** an independent model that tested the import.

**How it showed.** A complete input got other rows' vectors if its keys sort differently on the two sides, as `Ústí` does when it is percent-encoded,
and it has two Hive columns, several files for a key on both sides, or the null partition.

**Cause.** The keys do not match, so the order of the listings applies, and nothing compares them.

**Fix.** Open. To try: drop Hive's `name=` from the keys, and refuse two sides that have the same keys in different orders.

**Test.** `test_shards_of_two_partition_columns_are_joined_by_name` is an expected failure.

**Cost.** None yet.

**Wrong guess.** We assumed one partition column, and one file for each key on one side.
