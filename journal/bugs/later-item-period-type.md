# A later item's periods were stored with the first item's type

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** `merge([monthly_frame, daily_frame])` stored 2024-06-01 as the month 3626-04. A later item's reference records
replaced photos.

**Cause:** Only the first item's field metadata is sent, and the client compared only names and storage types.

**Fix:** The Rust client compares pandas extension types too. Records are
[recognized by content](upserted-records-replace-blobs.md).

**Tests:** `test_later_item_with_another_period_type_is_refused`.

**Cost:** None.
