# A client refused searches after an overload had ended

**Found by** CI, where `overload_is_answered_at_capacity_with_few_messages_and_ends_at_once` failed once.

**Symptom.** After an overload had drained, 2 of 1,066 searches at a third of the capacity were refused.

**Cause.** A client's limit fell and grew by factors, so nothing drew it back to its share. In 100 runs of the model,
whose fair share is 51, 121 of 41,000 refusals set a limit from 10 to 19. Such a limit is still below the demand of
the lighter load 400 ms later. This is an inference, because the failure did not repeat in 3,000 runs. In 300 runs, a
client came within 3 searches of its limit after the overload, while every coordinator kept 15 free permits.

**Fix.** A limit below 32 grows as fast as one of 32. In 300 runs, no client then came closer to its limit than 22.

**Test.** `low_limit_recovers_within_the_doubling_time`. The model's test is unchanged.

**Cost.** During an overload, a client with few pending searches sends one in vain every 70 ms instead of every 400 ms.

**Wrong guess.** That the test was deterministic, because its workload is seeded. The balancer's first credits are random.
