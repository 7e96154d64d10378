# An object with a non-ASCII header was unavailable

**Found.** An independent model that tested inputs referenced an object whose `Content-Disposition` names `Köln.jpg`,
and got the retryable `UNAVAILABLE`.

**Cause.** `object_store` parses an object's attributes, and refuses the reply if one is not ASCII.

**Fix.** The HTTP client removes such headers. pinrank uses none of them.

**Tests.** `test_object_with_a_non_ascii_header_is_read`.
