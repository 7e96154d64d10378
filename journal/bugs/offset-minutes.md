# The offset `+02:99` was accepted in a timestamp

**Found.** An independent model that tested search saw it in a predicate. An import accepted it too.

**Cause.** Arrow's parser accepts more than 59 minutes in an offset.

**Fix.** `locate_instant` refuses them.

**Test.** `test_offset_with_more_than_59_minutes_is_refused`.
