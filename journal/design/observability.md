# Observability

## Problem

`nereid status` could say "degraded", and nothing else could be seen without a profiler. It also took the view of the first node that answered, so a node on the minority side of a partition reported a working cluster as unavailable. The tools have to work at 1,000 nodes, 90,000 ranges and 2,000 clients, during outages, and without a Prometheus server.

## Where counters live

| Option | Outcome |
|---|---|
| The client library's vectors in globals | Rejected: the simulation and the tests run many nodes in one process. |
| The library's histograms, with a registry passed to each component | Rejected: every constructor and test fixture changes, and `top` would have to parse gathered protobufs. |
| Zero-value counters in each component, named only during a scrape | Chosen. A new metric is one field and one line. The library encodes and serves them as constant metrics. |

A bucket's bound doubles, so its index is one bit scan and a record is two atomic additions. The price is a percentile that can be off by a factor of 2.

In one 8 s CPU profile of `bench small-files --workers 16` on three nodes, the recording functions and their clock reads were 0.3% of a node's samples and 0.5% of a mount's. That is five samples each, on a busy machine, so it shows only the order of magnitude. Throughput was not compared with and without them. After that run a node exported 626 series and a mount 448.

The backlog is counted by a wrapper around the scan that maintenance makes anyway. A scan per scrape would be most expensive exactly when the backlog is large.

## How `top` gets rates

These options were compared by calculation, and only the last was built.

| Option | Cost at the design target |
|---|---|
| Nodes return cumulative counters, and the command subtracts | A node cannot know which clients are busiest now, so it returns all: 1,000 × 2,000 entries of about 60 bytes, or 120 MB per sample. |
| Each node computes rates on a timer | It visits every replica and connection every 2 s, with nobody watching. |
| The call lasts for the interval, and the node subtracts | At most 128 clients per node, or 8 MB per sample. No state, no timer, and any number of observers. |

The figures of a client are lower bounds once a node has more than 128 active ones, and a connection that opens and closes within one call is missed. Totals are exact.

An address cannot tell two mounts of one host apart, and neither can a credential. A client therefore sends a name as the first frame of each connection.

## Status

All configured nodes are probed at once, and the first that reaches a majority supplies the routes. All live nodes are then asked at once for their own condition. Against 1,000 stub nodes with 90,000 ranges, of which 100 never answer, this waits for one timeout of 3 s and transfers 6.6 MB of routes (`TestStatusOfThousandNodesWaitsForOneTimeout`). The earlier poll of 32 nodes at a time would add up those timeouts. `top` omits the routes, and the page asks for them every 11 s at that size.

A degraded cluster changes the exit status only with `--check`. Scripts read `status --json` during faults, and must be able to tell a degraded cluster from a failed command.

A lost node used to vanish from the list once its replicas were rebuilt, so nobody would have replaced it. It is now a warning.

## The page

It is a command of its own, not a port on each node: it then survives the node that it would have run on, and nodes need no history. The plots are SVG from one small script, so there is no chart library to vendor and no build step.

Screenshots of real clusters of 3 and 60 nodes, and of a mocked state of 1,000, showed these mistakes, which the tests had not:

- The meter of used space stood beside the available bytes, and counted the reserve, so an empty cluster looked 15% full.
- Without a majority, the page showed "0 clients" and "0 B" to repair. Both are unknown then.
- At 60 nodes, nothing said that the table continues below its 13th row.
- At a width of 1,280 pixels, the table of ranges lost its last column, and long client names lost the end that tells them apart.
