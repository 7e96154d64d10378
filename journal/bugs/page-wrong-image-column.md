# The page showed a release form instead of the photo

**Found by** an independent model that used the page in Chromium.

**Symptom.** The blob `model_release` came before `image`, and cards showed it.

**Cause.** The first blob column was taken.

**Fix.** A column named like an image wins. The first blob remains the last resort.

**Test.** `test_caption_and_image_come_from_their_own_columns`.

**Cost.** None.

**Superseded.** This fix and its tests were deleted for [declared columns](../declared-display.md).
