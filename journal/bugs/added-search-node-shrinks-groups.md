# The 129th search node made the tables too large

**Found by** an independent model's test of 0.3.0 with 129 processes.

**Symptom.** Two groups of 64 became three of 43, so the need rose from 71% of the memory to 106%, and upserts were refused. Removing the node did not help.

**Cause.** The number of automatic groups followed only the number of nodes, and never fell.

**Fix.** A further group starts only if the tables then fill at most 70% of it. Above 90%, counting the nodes that remain after drains and losses, one of three or more groups ends, unless it has the last loaded replica of a shard.
The margin keeps compactions from making a group come and go.

**Test.** `automatic_groups_are_added_and_kept_only_while_they_hold_the_tables`.

**Cost.** A group can have more than 64 nodes, so a search sends more messages.
