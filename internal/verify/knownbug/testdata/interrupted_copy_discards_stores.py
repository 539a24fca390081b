#!/usr/bin/env python3
"""Small unaligned copies under an interval timer, beside a counter in the same page."""
import collections, ctypes, errno, mmap, os, signal, time
from cluster_harness import libc, run_check, start_child, wait_for_exit
def check_copies(cluster, is_control):
    mount, other = cluster.mounts
    for index in range(2): (mount / f"source{index}").write_bytes(bytes([65 + index]) * 400000)
    (mount / "file").write_bytes(bytes(500000))
    sources, descriptor = [os.open(mount / f"source{i}", os.O_RDONLY) for i in range(2)], os.open(mount / "file", os.O_RDWR)
    reader, mapping = os.open(other / "file", os.O_RDONLY), mmap.mmap(descriptor, 4096)
    counters, deadline = memoryview(mapping).cast("Q"), time.monotonic() + 8
    counters[0] = count = 1
    def copy_bytes():
        signal.signal(signal.SIGALRM, lambda *_: None)
        outcomes, index = collections.Counter(), 0
        while time.monotonic() < deadline:
            index += 1
            os.pwrite(descriptor, bytes(300000), 2048)
            if not is_control: signal.setitimer(signal.ITIMER_REAL, 0.0005 * (1 + index % 60))
            result = libc.copy_file_range(sources[index % 2], ctypes.byref(ctypes.c_long(0)), descriptor, ctypes.byref(ctypes.c_long(2048)), ctypes.c_size_t(300000), 0)
            code = ctypes.get_errno(); signal.setitimer(signal.ITIMER_REAL, 0)
            outcomes[errno.errorcode[code] if result < 0 else result, os.pread(reader, 300000, 2048).count(65 + index % 2)] += 1
        print(outcomes, flush=True)
    process_id, loss_count = start_child(copy_bytes), 0
    while time.monotonic() < deadline:
        if counters[0] != count: loss_count += 1
        count += 1; counters[0] = count; time.sleep(0.0002)
    wait_for_exit(process_id, 10)
    return loss_count > 0, f"{loss_count} losses in {count}"
run_check(check_copies, timeout_seconds=40)
