# The CPU time of a large handoff

## The runtime's monitor thread

It caused 47% of the nodes' context switches, and 10 to 18% of their CPU time. A timer slack of 1 ms on that thread lowered the nodes'
CPU seconds per GB from 10.1, 9.7, 9.0 to 7.5, 7.7, 7.3 with `GOMAXPROCS=2`. A 4 KiB write took 1.30, 1.24, 1.76 ms without it, and 1.32, 1.23, 1.70 with it.
