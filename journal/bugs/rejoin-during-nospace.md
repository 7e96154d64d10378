# A restarted etcd member could not rejoin during the alarm `NOSPACE`

**Found by:** A model that tested an earlier release.

**Symptom:** It logged `database space exceeded` until the alarm was cleared.

**Cause:** A rejoin first reserves its removal with a key, which etcd then refuses.

**Fix:** During the alarm, the reservation is an etcd role without permissions, which is replicated and not subject to the quota.
Roles have no compare-and-swap. So after a reservation of either kind, a host reads again, and withdraws if it sees another's
reservation or rejoin.

**Test:** `one_of_three_etcd_members_rejoins_during_the_alarm_nospace`,
`five_etcd_members_rejoin_one_at_a_time_during_the_alarm_nospace`.

**Cost and alternatives:** Each step of a rejoin lists the roles. The first fix skipped the reservation, which is safe only below
five members. Checking that all others run does not replace it: a host that pauses after the check could be removed together with
another, which leaves commits on two disks. A placeholder learner would be a lock too, but every recovery would have to know it.
