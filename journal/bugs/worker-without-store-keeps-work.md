# A worker without the store kept getting work

**Found by:** An independent model's test, with a network namespace for each host.

**Symptom:** With one of three workers cut off from S3, every third erasure took 45 s instead of 3 s, and so did the first large upsert that reached it. If its requests
hung, a backup had not finished after 300 s. A running upload waited for a minute.

**Cause:** A node with only the fetch role has no verdict, and the choice of a worker tested only pings. Work then waited for the store's 40 s of retries.

**Fix:** `store_loss.rs` compares the node of a piece of work with its substitutes. Rewrites and the tasks of backups and restores are checked before they start and while they
run. `Upload` checks every write to the store that lasts 2 s. The sample of workers for a large write omits one whose own probe has failed.
With `--store none`, a worker that reached no other one delayed large upserts by 21 s and erasures by 26 s. It now fails the probe while its pings of the others fail, and erasures take 3 to 4.5 s. Its first upserts still take 21 s.

| Option | Verdict |
| --- | --- |
| A published verdict for workers | 350 workers would read the store 175 times a second when idle, and would each need a watch of the members to find peers |
| The worker refuses after a failed probe | In a common outage all refuse, so a backup would use up its four attempts in seconds. Running work would not move |
| A shorter timeout for a node that has failed before | With a store that is slow for all, the first node to fail would keep failing |
| **Failure, a substitute's success, failure, with equal timeouts** | Chosen. An outage that begins or ends between the probes proves nothing |

**Wrong guess:** That it suffices to end the caller's wait. The abandoned S3 write repeated itself for 60 s, and then counted as unanswered for 30 s more, so an
erasure took 102 s. The write is now aborted too, which gives 42 s. The rest is the wait for `AWS_TIMEOUT` after an unanswered write, and two checks of the controller. An erasure needs it.

**Test:** `test_partial_store_loss.py`. Its five tests of workers fail without the fix. An upload on a coordinator already moved with the verdict, after about 9 s.
In the original scenario, erasures take 2.5 to 3.5 s, and 6.6 s when they try the faulty worker, once in 30 s.

**Cost:** One call and one small read of the store before each delegated rewrite or task, and every 2 s while it runs. A write to the store that lasts over 2 s reads a small
object as often; concurrent ones share it. Workers of 0.3.0 and earlier refuse the probe, and are treated as before.
