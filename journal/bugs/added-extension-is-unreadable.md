# An added extension type made a table unreadable

**Found by** an independent model that tested the fixes of the clients. No release had it.

**Symptom.** After `add-columns` with `Extension("arrow.uuid", "", "Utf8")`, pyarrow refused every result with that column.

**Cause.** That type text, which was to [keep extension types](added-column-loses-extension-type.md), was not validated.

**Fix.** It was removed. Each reader has its own rules for each extension, and no command drops a column.

**Test.** `test_extension_with_an_invalid_storage_type_is_refused`.

**Cost.** `add_columns` gives a column its storage type, as in 0.1.0.
