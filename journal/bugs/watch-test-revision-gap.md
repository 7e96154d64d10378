# A watch test failed once (cause not proved)

**Found by** a run of all checks on a busy machine.

**Symptom.** In `clients_survive_a_killed_leader`, the revisions of a watch's events were not consecutive. The assertion
did not print them. In 142 more runs, eight at a time, it did not recur; one of those failed earlier, in `etcdctl`.

**Suspected cause.** The tests choose etcd's ports by binding and releasing them, so two concurrent tests can get the same
one. Another test's write outside the watched prefix would leave such a gap. The watcher discards repeated revisions and
resumes from the last one that it delivered, and I found no way for it to skip one.

**Change.** Each test cluster has its own loopback address, and the assertion prints the revisions. If it fails again,
suspect the watch.

With that change, 541 runs on a machine with a load average of 60 to 260 all passed.
