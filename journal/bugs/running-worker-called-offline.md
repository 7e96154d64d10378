# `gc` advised destroying the disks of running workers

**Found by:** An independent model that tested storage.

**Symptom:** Three running workers were "offline", and the real blocker, an unreadable file, was not named.

**Cause:** Every marker had the same text.

**Fix:** The blocker of an online worker says that it runs, and names the unreadable file.

**Test:** `blocker_of_a_running_worker_names_the_unreadable_file`.
