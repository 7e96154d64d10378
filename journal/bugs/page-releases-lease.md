# A refused page, and the last page, released the result's lease

**Found by** an independent model that tested the interfaces. The retry of such a page got `LEASE_LOST`, and so did the blob URLs
of earlier pages.

**Cause.** A page released the lease whenever it failed or no row followed, even if the lease came from its page token.

**Fix.** A page releases only a lease that it has created and that the client does not get. The last page renews the lease too.

**Test.** `test_refused_and_last_pages_can_be_repeated`.

**Cost.** Garbage collection and erasures wait up to 5 minutes after the last of several pages.
