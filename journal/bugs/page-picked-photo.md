# A cleared duplicate passed for the picked photo

**Found by** an independent model that used the page in Chromium.

**Symptom.** "More like this" on a revoked photo put its cleared duplicate first, and nothing marked the picked one.

**Cause.** Ties are ordered by ID, which is right, but the page gave no cue.

**Fix.** The picked photo's card has a border and a label.

**Test.** `test_picked_photo_is_marked_in_its_ranking`.

**Cost.** None.
