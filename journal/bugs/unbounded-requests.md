# Requests and unread native replies were unbounded

**Found by** a model's [code review](../code-review.md).

| Unbounded | Limit | Test |
| --- | --- | --- |
| Calls on one native connection | A client's connection closes at 16,384. Pausing it would block cancellations. Unsent plan blocks count toward the read budget | `connection_of_a_client_with_too_many_calls_is_closed` |
| Native requests of 84 MiB | Those above 1 MiB wait for a share of 512 MiB, and must then arrive within 65 s | `large_request_is_received_only_once_stalled_ones_have_timed_out` |
| Flight and HTTP bodies of 64 MiB | A body above 1 MiB counts three times toward the read budget, and fails after 65 s of silence | `test_unfinished_request_bodies_count_toward_the_budget` |
| `DoPut` messages of 2 GiB | Messages above 16 MiB wait for a share of 2 GiB. Refusing them would fail parallel loads of stock clients | `large_message_waits_until_its_memory_is_free` |
| Their decompression | A second such budget, by the declared lengths. A message above 2 GiB is refused | `test_message_that_decompresses_beyond_2_gib_is_refused` |

tonic allocates a message as soon as it has its length, so `DoPut` reads the gRPC framing itself.

**Cost.** A slow client that sends a huge message delays other messages above 16 MiB on that node.
