# The handoff on separate machines

## The question

On one machine, one disk and a round trip of 0.08 ms bound every handoff case, so the scorecard cannot say what limits 60 nodes with their own disks and a round trip of 2 ms. With 180 writers of 4 MiB and 480 of 128 and 16 KiB, is it the workers' processors, the nodes', the disks or the round trips? And where does version 4 stand against c351041, MooseFS and the limit?

The targets are defined on 60 storage machines of 2 cores and 30 workers of 4.
