# An added column loses its extension type (open)

**Found by** an independent model that tested tables, as a lead.

**Symptom.** After `add_columns({"asset": pa.uuid()})`, the column reads as 16-byte binary. No value changes.

**Cause.** The action has only each column's name and type as text, and an extension type is field metadata.

**Undone.** A type text for extensions, which [could make a table unreadable](added-extension-is-unreadable.md).

**Not tried.** A metadata field in the action. It has the same hazard, because the server cannot validate an extension that only a
reader defines, and it must leave the fingerprints of earlier requests unchanged. That risk exceeds a bug that changes no value.

**Test.** `test_added_column_keeps_its_extension_type`, an expected failure.
