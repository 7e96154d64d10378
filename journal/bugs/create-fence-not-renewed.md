# The second refusal of a create lasted less than an hour

**Found by** an independent model that tested the core, from reading.

**Symptom.** A create that its fence refused after 59 minutes committed 59 minutes later. I reproduced that on a simulated clock only.

**Cause.** Unlike other writes, a create did not store its fence again when that refused it.

**Fix.** It does.

**Test.** `each_refusal_of_a_create_lasts_for_an_hour`.
