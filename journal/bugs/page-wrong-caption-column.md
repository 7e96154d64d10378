# The page showed and searched the wrong caption

**Found by** an independent model that used the page in Chromium.

**Symptom.** With `caption_writer` before `caption`, a word that every caption had found 0 photos. Without a caption,
cards showed an email address.

**Cause.** The first name that contained `caption` won, and the last resort was any text column.

**Fix.** The exact name wins, then names that end in `caption`, then a title or description. Without one, a search by
words says so.

**Test.** `test_caption_and_image_come_from_their_own_columns` and `test_unrelated_text_column_is_no_caption`.

**Cost.** Cards of a table without such a name have no caption.

**Superseded.** This fix and its tests were deleted for [declared columns](../declared-display.md).
