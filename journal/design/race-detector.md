# The race detector in CI

## Problem

`go test -race ./...` had never finished, so the detector did not run in CI.

## Options

All times are from a 32-core machine that other work kept busy, so only large ratios mean something.

| Option | Result |
|---|---|
| `go test -race -p 4 ./...` | Over 13 minutes. `internal/fs` alone took 615 s, and two tests of the mount failed after 245 and 298 s. |
| Only short tests | Not built. The long ones are the random and concurrent ones. |
| One process per test, with `GOMAXPROCS=2` | Chosen: 284 s, and 75 minutes of CPU time. |

The profile showed page faults, interprocessor interrupts and context switches ahead of the detector's own code. One test alone took 13.7 s of CPU time with 32 threads and 5.3 s with two.

## Findings

The full runs found one race, in a test's own scan function, which several schedulers share. They found none in the product.

## Tests that are too slow

Two tests of the mount miss their deadlines when instrumented. Pebble's in-memory disk extends a file byte by byte, and the detector checks each. Compiling that one package with `-race=false` failed: the detector then reported races even in the standard library's ECDSA cache.

A list of excluded tests was out of date after one run, in which a new test took 4 minutes and the whole exceeded 8. The script therefore stops each test after a minute, and fails only on a report of the detector. `make test` judges the results.

## Stack traces of iterators

`TestManyUnlinkedFilesAreReclaimedTogether` took 218 to 323 s in CI, against a timeout of 360, and 6 s without the detector. In race builds, Pebble
calls `debug.Stack` for each table iterator, and the runtime formats that trace under one global lock. The tests' memtables of 256 KiB send most reads
to tables. Without the trace, the test needs 61 s of CPU time instead of 117 (one run each). The rest of its profile is flat.
