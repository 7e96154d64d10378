# A card's rights mark disagreed with its value

**Found by** an independent model that used the page in Chromium.

**Symptom.** "unrestricted" and "not revoked" were red, "not cleared" and "rejected" only amber, and null showed
nothing.

**Cause.** Denials were found as substrings, and amber had no symbol.

**Fix.** Denials are whole words that are not negated, and a negated clearance is one too. All else, null included,
has a question mark.

**Test.** `test_rights_mark_agrees_with_the_value`. The older test of three colours used "not cleared" as its amber
value, and uses "pending".

**Cost.** None.

**Superseded.** This fix and its tests were deleted for [declared columns](../declared-display.md).
