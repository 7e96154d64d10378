# A UUID was stored in a text column as 16 raw characters

**Found by** an independent model that tested the clients.

**How it showed.** A merge of `uuid.UUID(int=7)` into a text column stored control characters. Most other UUIDs were refused as invalid UTF-8.

**Cause.** A UUID is sent as 16 fixed bytes, and the server casts any binary value that is valid UTF-8 to text.

**Fix.** The server refuses to cast 16 fixed bytes to text, at any depth and for every client. The Python client cannot send the hyphenated
text instead, because a write does not know the table's types.

**Test.** `test_upsert_refuses_values_that_would_change`.

**Cost.** Real text of the type `fixed_size_binary(16)` needs a cast by the caller.
