# Drains ignored the memory of leased and tagged versions

**Found by** an independent model's test of 0.3.0.

**Symptom.** A snapshot of 2 million rows was leased, and 95% of them were purged. Three of four search nodes then finished their drains, and every search of the snapshot was `OVERLOADED`.

**Cause.** The check that the remaining nodes have the memory counted only the latest versions.

**Fix.** Each decision that shrinks a group counts the largest latest, leased or tagged version of each table: a drain, the removal of a dead member, and a further automatic group. The controller
measures that in the background only while such a decision is pending, and makes none before it has the result.

| Rejected, by reasoning | Why |
| --- | --- |
| Measure in every round | A catalog read for each table, twice a second |
| The sum of all held versions | Leases on thousands of versions would block every drain, although a search needs only one |
| Treat held segments as owned | A forgotten tag would take memory for good, and refuse writes |

A version that cannot be read is skipped, so that one damaged table does not keep a dead node's shards from moving.

**Tests.** `test_drain_keeps_the_memory_that_a_held_version_needs`, and `drain_waits_for_the_size_of_held_versions_and_for_their_memory`.

**Cost.** A drain starts one round, 0.5 s, later, and later still with thousands of tables or held versions. The release of a version is noticed within 5 s, or ten times the measurement's duration.
The arcs still follow only the latest versions, so a held one can be spread less evenly.
