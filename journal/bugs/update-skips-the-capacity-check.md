# A large update skipped the capacity check

**Found by** a model's reading of 0.3.0, and confirmed by an independent model's test.

**Symptom.** An update set 500 bytes in a million rows beside a small search disk. After the next purge, every search was `OVERLOADED`.

**Cause.** Only merges were checked, and an update's value counted once, as it is stored, although a rewrite copies it into each row.

**Fix.** An update of over 1,024 rows whose values need a file is checked like a merge. Both count each such value for every row that still has it, also from earlier updates, because those have taken no space yet.
Counting only the new value was rejected, because ten updates of a tenth of the rows would then all pass. Labels of up to 16 bytes and numbers are never refused.

**Test.** `test_updates_and_a_purge_keep_a_table_within_the_capacity`.

**Cost.** Such an update reads the small files of those values, and asks the search nodes once. The values that it replaces are not subtracted, as for a merge.
