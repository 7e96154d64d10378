# A slow HTTP page failed, or its token expired early

**Found by** a model that read the code, and another that reproduced it by slowing a search node with signals.

**How it showed.** After a ranking of 21 s, the page's token got `LEASE_LOST` within its 5 minutes. A page of several blocks that took 41 s
failed with `UNAVAILABLE`, because its cursor was not open.

**Cause.** The lease is granted while the ranking runs, and only later pages renewed it. Unlike a stream, a page sent no heartbeats, so its
cursor expired after 15 s.

**Fix.** A page sends heartbeats while it reads its blocks. A first page that takes over 400 ms renews its lease before the reply.

**Test.** `slow_page_completes_and_its_token_lasts_five_minutes`.

**Cost.** A slow page writes to the catalog once a second.
