# Smaller faults of the page

**Found by** an independent model that used the page in Chromium.

**Symptom.** A long caption pushed its neighbours' rights off the screen. Right-to-left captions ran left to right.
TIFF gave a broken image. Back after Close, or a double click on "Show more", opened a photo. `#photo=1` alone and a
proxy's HTML error gave raw errors.

**Cause.** Each case had no handling.

**Fix.** Captions have at most four lines and their own direction. A failed image gives a reason. Close replaces the
history entry, and cards ignore a second click. A photo without a table uses the first, and a reply that is not JSON
reports its HTTP status.

**Test.** `test_unusual_captions_and_images_keep_the_grid_readable`,
`test_photo_is_not_opened_by_back_or_by_a_second_click`, and parts of the tests of the status and the missing table.

**Cost.** None.
