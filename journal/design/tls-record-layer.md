# A TLS record layer and a cipher of our own (rejected)

## Problem

A handed-off byte crosses TLS 2.7 times. In a profile of one worker, AES-GCM took 1.6 of 20 CPU seconds per GB, and copies in Go 1.0.
`crypto/tls` copies each byte twice in each direction together with `rpc.socket`, and its AES-GCM processes one block per instruction.

## What was built

| Commit | Content |
|---|---|
| 07bbef4 | AES-128-GCM in assembly, with VAES and VPCLMULQDQ. It sealed records of 16 KiB at 12.0 GB/s instead of 3.4. |
| 53f6d2b | A TLS 1.3 record layer that took the traffic secrets from the key log of `crypto/tls`, and worked within the socket's buffers. It interoperated with `crypto/tls`. |
| 437ebef | The removal of both |

`BenchmarkCall` with 8 callers of 1 MiB, in ms of CPU time per call for both ends, alternately on a loaded machine:

| `crypto/tls` | The record layer alone | With the cipher |
|---|---|---|
| 1.64, 1.66, 1.57 | 1.45, 1.60, 1.45 | 0.98, 1.00, 1.04 |

The guess that the copies matter was wrong: they stay in the processor's cache, and cost 8%. With the cipher, the gain is 38%,
which by calculation is 1.6 CPU seconds per handed-off GB. No handoff was compared.

## Decision

The project keeps no assembly, cipher or record layer of its own, because a mistake there breaks the security of every connection and
no upstream fix would reach it. Most of the gain will come by itself if the standard library adopts VAES.
Kernel TLS was not tried: the test machine's kernel lacks it.
