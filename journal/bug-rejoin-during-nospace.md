# A restarted etcd member could not rejoin during the alarm `NOSPACE`

**Found by:** A model that tested an earlier release.

**Symptom:** It logged `database space exceeded` until the alarm was cleared.

**Cause:** A rejoin first reserves its removal with a write, which etcd then refuses.

**Fix:** With fewer than five members, the reservation is skipped during the alarm. It only prevents two removals at once, and two
stopped members of three or four leave no quorum that could remove either.

**Test:** `one_of_three_etcd_members_rejoins_during_the_alarm_nospace`.

**Cost and alternatives:** One of five still waits for `alarm disarm`, which a test records as an expected failure. Checking that
all others run does not replace the reservation: a host that pauses after the check could be removed together with another, which
leaves commits on two disks.
