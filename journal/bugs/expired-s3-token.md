# Expired S3 session keys gave a retryable error

**Found by:** An independent model that tested storage.

**Symptom:** `400 ExpiredToken` from a proxy became `UNAVAILABLE`.

**Cause:** Only the statuses 401 and 403 counted as refusals.

**Fix:** The error codes of refused tokens are `PERMISSION_DENIED`. This was not tried against Amazon.

**Test:** `expired_token_is_a_refusal_of_the_credentials`.
