# The page showed a revoked photo as licensed

**Found by** an independent model that used the page in Chromium.

**Symptom.** With `copyright_status` before `rights_status`, revoked rows had a green "licensed".

**Cause.** The pattern for the rights column had no start anchor, and the first match beat an exact name.

**Fix.** Only a whole name counts, apart from case and separators. A card is green only if exactly one column has such
a name and no `rights` or `license` column denies it. Several candidates, or a merely similar name, are shown with
their names and a warning.

**Test.** `test_exact_rights_column_wins` and `test_ambiguous_rights_never_look_usable`.

**Cost.** A table whose only rights column has a name such as `usage_rights_status` gets no green mark. The page
cannot tell it from `previous_rights_status`.

**Wrong guess.** The first fix ignored every similar name once an exact one existed. An independent model that tested
it got a green "licensed" from `license_type` beside a revoked `usage_rights_status`. Such a column now makes the weaker
exact names ambiguous, and can deny the stronger ones.
The second fix ignored every name that starts with `prev` or `prior`, so a revoked `preview_rights_status` could not
deny a photo. The model that wrote it noticed that on rereading. Those prefixes now count only as whole words.
It also let a similar column deny only with a listed word. An independent model that tested the page got a green card
beside `suspended`. Any status that is neither empty nor cleared now contradicts.
Another such model got a green card beside a revoked `usage_rights` or `rights_status_eu`. Every current text column with
`rights` or `license` in its name can now deny a photo.

**Superseded.** This fix and its tests were deleted for [declared columns](../declared-display.md).
