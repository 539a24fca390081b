# K44: the design's full size has never run

**Found by** a review of the documents.

Sixty nodes and 300 mounts have now run on one machine with coding, delegations and node faults, once, without a violation or an error. [Scaling](../../docs/scaling.md#checks-on-one-machine) has the figures. An emulator with eight threads shared the cores.

**What remains.** 300 transactions of 4 GB need about 1.8 TB. The disk had 68 GB free, so they were scaled down to 64 MiB, which fits even as three copies.
