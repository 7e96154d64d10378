# A restore from a location that had missed an erasure returned the image

**Found by:** An independent model's test of the operator's tools.

**Symptom:** The location was copied, or was unmounted under 0.3.0. A photo was then erased and lifted. A restore from that location, in the same cluster,
returned the erased image.

**Cause:** The refusal for an erasure that the location has missed was skipped if the table had a feed to that series, because a lifting waits for its feeds.
The feed was recognized by the series' name, which a copy has too. And a lifting of 0.3.0 did not wait.

**Fix:** The series must also have all that the feed's record counts. Comparing URLs would have missed a location that was itself put back, and refused a second
path to the same directory. A series from before format level 3 must hold a bar with the erasure's version.

**Test:** `test_earlier_copy_of_the_location_restores_no_erased_row` and `test_lifted_erasure_that_the_previous_release_did_not_send_is_refused`.

**Cost:** One more read of the progress in a restore. With a series of 0.3.0, the restore also asks after a lifted erasure of IDs that were barred already. Only
the last lifted erasure is known, so an earlier one that 0.3.0 did not send stays unnoticed.
