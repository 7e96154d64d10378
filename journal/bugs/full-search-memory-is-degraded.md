# `status` said degraded while full search nodes refused requests

**Found by** a model that compared the manual's pages.

**Symptom.** `degraded` promises that requests succeed, but upserts and searches were refused.

**Cause.** Each node judged `search_memory_full` by itself.

**Fix.** It is failing unless some search group certainly has no full node.

**Tests.** `full_search_memory_is_failing_unless_another_group_has_memory`.

**Cost and limits.** Two full nodes without group numbers count as failing, even if they are in one group.
