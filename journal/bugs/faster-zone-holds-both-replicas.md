# A zone with faster search nodes got both replicas

**Found by** an independent model's test of 0.3.0.

**Symptom.** In three zones, the middle one had four times the scan threads. 18 to 24 of 40 shards were only there.

**Cause.** That zone is divided between two groups. Arcs follow the speeds, and were only rotated, so its two shares could exceed one ring.

**Fix.** If no rotation separates the zones, the last automatic group confines that zone's members to the shards that another zone has too, and cuts the two ranges separately. It does so only if the other members are then at most 90% full.

Capping the zone's weights, as first proposed, was rejected by reasoning: cuts minimize the slowest node's time in whole shards, so with few shards the fastest node gets them in both groups, whatever the cap.

**Test.** `replicas_are_in_separate_zones_whatever_the_speeds`.

**Cost.** The last group is less balanced than the first: in that layout its slow nodes have a third of the rows each instead of a sixth. Equal caps in both groups would give a quarter in each.
