# A request record of an earlier build can match a different write (open)

**Found by** a model that read the code, and reproduced by upgrading a cluster of feafbf5.

**Symptom.** That build merges `[null]`. Within an hour, after the upgrade, a merge of `[0]` with the same `request_id` gets the first
acknowledgment instead of `ALREADY_EXISTS`, and is not applied.

**Cause.** The record has only [the earlier hash](row-hash-collisions.md), which is equal for both.

**Why it is open.** Both writes leave the same record, and its version need not be retained. Refusing every write with an ambiguous hash would
refuse true repeats, and report a committed write as not applied.

**Test.** `a_record_with_legacy_hashes_distinguishes_a_null_item_from_zero` is expected to fail.
