# The content of the handoff benchmark

## Problem

The benchmark needs data that is new and incompressible, that reveals a stale, lost or misplaced block, and that a reader on another machine can verify. Generating it must cost far less than storing it, and must need no memory in proportion to the file.

## Options

| Option | Verdict |
|---|---|
| A checksum of the file, passed to the reader | The rewrite and the truncation need a checksum for each block, and a failure does not name the offset. |
| Slices of one random pool | The cheapest, but the bytes repeat, and each participant needs the pool of the previous one. |
| A hand-written counter hash | Seekable, but its quality would need its own evidence. |
| AES-128-CTR from the standard library | Seekable and indistinguishable from random. |

Only the last was measured. `BenchmarkKeystream` generates and verifies at 6.2, 6.8 and 7.1 GB/s on one core of a shared AMD EPYC, which is above twice the bandwidth of the disk.

## Decision

AES-CTR, with one key for each file and another for its rewritten span, derived from a random seed of the writing participant. The reader decrypts in place and compares with zeros, so it needs no second buffer.

Participants coordinate through files, because that needs no addresses and works on other filesystems too. A reader on another machine therefore polls, at most every 20 ms, and cannot tell late visibility from a slow writer. A single participant does not poll, and counts an invisible file as a mismatch.
