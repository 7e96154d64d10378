# A corrected write could not reuse its request ID after two refusals

**Found by** an independent model that tested the fixes of commits.

**Symptom.** An upsert was refused for a missing column and then, after `add_columns`, for a value out of range. Its correction was refused too.

**Cause.** Refused rows had no hash, so after a change of the columns the fence could not tell the correction from the first write.

**Fix.** The fence lists each refusal with a hash of the rows as they were sent, in any order and batches. A write passes a refusal if the table's types
are equal, or if its rows differ in equal wire types. Keeping only the set of refused types would not do: the first write would commit once its column exists.

**Tests.** `test_refused_writes.py`.

**Cost and limits.** The first 32 MiB of each upsert and merge are hashed twice, and a refusal waits up to 2 s for the rest of its stream. Larger inputs,
JSON merges, and view or dictionary types have no such hash, so after a change of the columns their correction still needs a new ID.

**Later.** This mechanism was deleted. A refusal spends its request ID: [request-ids.md](../request-ids.md).
