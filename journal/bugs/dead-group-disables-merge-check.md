# A search group without live nodes disabled the capacity check of merges

**Found by** an independent model that tested the capacity check of merges.

**How it showed.** With one of two search groups killed and a full disk on the other, all merges were accepted, up to 92 MB against a budget of 58 MB.

**Cause.** The check counted a group without live nodes as able to hold the values.

**Fix.** It ignores such a group while another one is live, as the check of upserts does.

**Test.** `test_merge_check_ignores_a_search_group_without_live_nodes`.

**Limits.** A silent node that is still registered refuses no merge.
