# Two final refusals did not last for their hour

**Found by:** An independent model that checked recorded histories, by reading the code. Tests then reproduced both.

**Symptom:** A write that was refused with `ALREADY_EXISTS` committed once the other write's record had expired. Input
that was refused in one column type committed after a second refusal in another type.

**Cause:** That code stores no fence, and the second fence of input overwrote the first.

**Fix:** `ALREADY_EXISTS` restarts the retention of the record. Refusals in two types leave a fence that lets no input
pass.

**Test:** `the_refusal_of_a_used_request_id_lasts_for_an_hour`,
`a_refusal_in_another_column_type_does_not_replace_the_first`.

**Cost:** A request ID stays taken until an hour after its last refusal.
