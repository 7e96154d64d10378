# Dictionaries with different keys were refused inside a list

**Found by** an independent model that tested the fixes of the import and the clients.

**Symptom.** `upsert` refused `"faces": [{"x": 1, "name": "a"}, {"x": 2}]`, which `create_table` accepted.

**Cause.** [The check of omitted struct fields](omitted-struct-field.md) covered a list's items, which correspond to no stored item.

**Fix.** Dictionaries and JSON objects in a list may omit fields.

**Test.** `test_items_of_a_list_may_omit_struct_fields`.

**Cost.** None.
