# A revoked token could still read

**Found by** two independent models. One tested the interfaces, and one checked a cluster's history under faults.

**How it showed.** An HTTP search whose headers preceded the revocation, and whose body followed it, returned a caption
that was written after `revoke_token` had returned. Under faults, a coordinator also accepted new calls for up to 5.2 s.

**Cause.** A token was checked once, at the headers, against a set that a catalog watch fills. A watch can lag.

**Fix.** A read looks up the token's revocation in the catalog after it has pinned its snapshot. So the snapshot has no
commit that followed the token's end. Actions, heartbeats, and both ends of an upload make the same lookup. Replies and blob
connections that are under way check the watched set each second, and end with the token.

Making the lookup beside the pin would save a round trip, but a delayed pin could then see a later commit. Making
`revoke_token` wait for every node would block it while one is paused.

**Tests.** `test_search_whose_body_follows_the_revocation_is_refused`, `test_download_ends_with_its_token`,
`revoked_token_is_refused_before_the_watch_reports_it` and `stream_is_closed_when_its_token_expires`.

**Cost.** One more catalog read for each read, action and heartbeat, and two for an upload. Concurrent calls of one token share
it, and a small search ranks meanwhile.
