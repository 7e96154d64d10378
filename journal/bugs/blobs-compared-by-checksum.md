# A conditional write missed changed values

**Found by:** A model that read the code (blobs), and an independent model that checked recorded histories (types).

**Symptom:** A blob of equal length and CRC-32C was no conflict. Nor were equal bits in a column that was added again
with another type.

**Cause:** The row hash had neither the bytes nor the type.

**Fix:** Blobs whose handles differ are read and compared once all hashes agree. The hash includes the type.

**Test:** `a_blob_with_an_equal_length_and_checksum_is_a_conflict`, `equal_bits_in_another_type_are_a_conflict`.

**Cost:** Two reads for each blob that was rewritten or moved since the base version.
