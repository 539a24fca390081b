# The handoff on separate machines

## The question

On one machine, one disk and a round trip of 0.08 ms bound every handoff case, so the scorecard cannot say what limits 60 nodes with their own disks and a round trip of 2 ms. With 180 writers of 4 MiB and 480 of 128 and 16 KiB, is it the workers' processors, the nodes', the disks or the round trips? And where does version 4 stand against c351041, MooseFS and the limit?

The targets are defined on 60 storage machines of 2 cores and 30 workers of 4.

## The second question

The first run showed that the slowest machines set the rate. Placement by credit waits and the relief of saturated processors were then built against models, because one machine has equal processors. Do they raise the rate and shorten the longest call there, also while one node is killed and another paused?

One machine's memory and 32 cores cannot serve 2,000 real mounts under load. On the same rig, do 2,010 start together and read one file with no error and no expired session, and what limits their metadata calls first?
