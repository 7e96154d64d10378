# One state with its causes

## Problem

`status`, `/readyz` and the page said "ready" with a full disk, an unreadable table and two corrupted disks. A killed
node left the list of members, so the smaller cluster looked healthy.

## Decisions

These were reasoned about, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which nodes should be running? | Each node writes a permanent record. It ends with `remove-node`, or when another node takes its address | The placement map knows only fetch workers, and forgets them once their files have moved. Removal on SIGTERM would hide a node that does not return from a rolling restart |
| Does a cluster's problem fail `/readyz`? | No: it answers 200 and names the causes, and 503 only with `?strict=true` | A load balancer would remove every coordinator at once. With a full disk, that blocks the reads that still work and the deletes that free it |
| Who evaluates? | Each `status` call, and one coordinator every minute, after a change of members, and every 15 s during a problem. It writes the causes to one key if they changed | An evaluation for each `/readyz` or scrape lets a caller without a token make every worker list its disk |
| When is a disk corrupted? | For an hour after a failed checksum | While a file is damaged: repair ends that in seconds, and the failing disk is never seen |
| Where are the nodes that are down? | In `down_nodes` | In `nodes`: programs count that list to find the live ones |

The alert rules select on one gauge for each cause, so the conditions exist once, in the server.

## Limits

Damage is reported once a read or the scrubber finds it. A damaged blob in a store fails its reads with
`DATA_CORRUPTED`, which raises the alert on request errors but is no cause of the state.
