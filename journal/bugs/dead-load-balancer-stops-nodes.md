# A dead load balancer stopped every node

**Found by** an independent model that tested the fix in [damaged-running-etcd-member.md](damaged-running-etcd-member.md), which had caused it.

**How it showed.** All etcd members advertised one load balancer, which `--catalog` listed beside another endpoint. When it died, every call
failed with "no second etcd member answers", although etcd was healthy.

**Cause.** A node waits for a second endpoint if every quorum includes one. The shared URL counted as the endpoint of each voter, so the node
concluded that a running quorum implies a running load balancer.

**Fix.** An endpoint identifies a voter only if no other voter advertises it, and never the voter that has replied.

**Test.** `an_endpoint_identifies_a_voter_only_if_no_other_voter_advertises_it`.

**Cost.** Behind such a load balancer, a reply is used unconfirmed after 1 s, as with any address that no member advertises.

**Wrong guess.** We assumed that a client URL belongs to one member.

**Replaced in 0.3.0.** Voters are identified by the member ID in their replies, so this rule, its test and the unconfirmed reply are gone.
See [damaged-running-etcd-member.md](damaged-running-etcd-member.md).
