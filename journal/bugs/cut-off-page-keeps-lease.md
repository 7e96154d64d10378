# A first page that was cut off at its timeout kept its lease

**Found by** an independent model that tested the interfaces. The lease delayed erasures for 5 minutes.

**Cause.** The page gave up its lease guard before it sent the reply.

**Fix.** A reply that is cut off at its timeout releases the lease that its request created. A client that disconnects keeps it,
because it may use the token and the blob URLs that it has received.

Shared leases for pages brought the bug back. A coordinator now counts the reads that share a lease, and releases it if all of them have failed.
Giving a page with `timeout_ms` its own lease would have missed the default timeout.

**Test.** `test_page_is_cut_off_at_its_timeout`.

The earlier script for abandoned requests expected 504 or a whole reply, and crashed on one that was cut off. A corrected copy passes.
