# One batch ruined the scan rate estimate until a restart

**Found by** an independent model that tested searches.

**How it showed.** After one batch on a table of 2 dimensions, an idle node refused over half of 50 searches of another table.

**Cause.** Only passes of 16 or more queries updated the estimate, but passes are cut by that estimate, so none had 16 again.

**Fix.** A pass of any size can raise the estimated rate, up to the nominal one. A lower rate also expires after 2 s without a pass, so
that the first burst afterwards is not refused. The cost of a query counts its dimension as the codes pad it.

**Tests.** `passes_of_one_query_correct_an_overestimate` and `idle_node_discards_an_overestimate`.

**Cost.** After a pause, a slow machine admits as much as after a restart, until some passes have been measured.
