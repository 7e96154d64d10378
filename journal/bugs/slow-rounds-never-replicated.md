# `--wait-replicated` never returned if rounds took over 4 s

**Found by:** An independent model that tested storage.

**Symptom:** It did not return in 70 s on a healthy cluster with 400 tables.

**Cause:** Each poll accepted only a round that began after that poll.

**Fix:** The status has the age and the verdict of its round, and the command accepts any round that began during its
wait.

**Test:** `stale_round_counts_only_if_it_began_during_the_wait`, and the end of
`hung_cache_on_the_controller_stops_neither_deletion_nor_repair`.
