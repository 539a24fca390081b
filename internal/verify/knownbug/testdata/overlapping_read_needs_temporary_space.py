"""A process with an idle AIO context discards gaps of a preadv into one buffer. The mount's TMPDIR is small, then read-only. The control's is large."""
import ctypes, os, subprocess, sys, time
from cluster_harness import MIB, libc, run_check
from mount_support import start_mount
def check_reads(cluster, is_control):
    temporary_path, path, data, failures = cluster.work_directory / "tmp", cluster.work_directory / "mount", os.urandom(32 * MIB), []
    temporary_path.mkdir(); path.mkdir(); (cluster.mounts[0] / "file").write_bytes(data)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m" if is_control else "size=16m", "tmp", temporary_path], check=True)
    try:
        process = start_mount(cluster, path, ("env", f"TMPDIR={temporary_path}"))
        assert libc.syscall(206, 8, ctypes.byref(ctypes.c_ulong())) == 0  # io_setup
        descriptor = os.open(path / "file", os.O_RDONLY)
        for case, segment_count in (("32 MiB with 16 MiB free", 32), ("4 MiB", 4), ("4 MiB with read-only TMPDIR", 4)):
            if "read-only" in case and not is_control:
                subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmp", temporary_path], check=True)
            gap = bytearray(MIB)
            segments = [gap if index % 2 else bytearray(MIB) for index in range(segment_count)]
            try:
                if os.preadv(descriptor, segments, 0) != segment_count * MIB or any(segments[i] != data[i * MIB:(i + 1) * MIB] for i in range(0, segment_count, 2)):
                    failures.append(f"{case}: wrong bytes")
            except OSError as error:
                failures.append(f"{case}: {error}")
            start_time = time.monotonic()
            while (status := os.statvfs(temporary_path)).f_blocks != status.f_bfree and time.monotonic() < start_time + 8:
                time.sleep(0.05)
            print(f"{case}: TMPDIR in use for {time.monotonic() - start_time:.1f} s after the call")
        print(process.log_path.read_text()[-400:])
    finally:
        subprocess.run(["umount", "-lfq", path, temporary_path, temporary_path])
    return bool(failures), str(failures)
run_check(check_reads, 1)
