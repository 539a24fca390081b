# K14: a splice of a growing file can end in zeros

**Problem.** `filemap_splice_read` takes a reference to the last page, which has zeros beyond the end of the file, and then reads the cached size. It holds no lock in between. If the page is dropped and the size is raised in that interval, the call returns those zeros.

**Why no reply or notification prevents it.** Checked against the source of Linux 6.12. A fix must do one of four things.

| Approach | What the kernel does |
|---|---|
| Put the new bytes into the old page before the raise | `fuse_notify_store` raises the size first and copies afterwards. A local append (`fuse_direct_io`) drops the page before it sends its request, and a dropped page is unreachable. |
| Let the drop wait for the splice | `invalidate_complete_folio2` ignores references. `POSIX_FADV_DONTNEED` does skip a referenced page, but a pipe or socket can keep a reference forever, and the drops by a local append or an `open` ignore it. |
| Delay the raise until the splice has read the size | A splice of a cached page sends no request, before or after. `rw_verify_area` asks fanotify only at the start of the call, so closing the [read gate](read-gate.md) at the page read misses the calls in progress. |
| Never cache a partial page | `fuse_do_readpage` marks the page up to date after any successful reply. `fuse_splice_read` bypasses the cache only for passthrough without direct I/O, and the backing file's splice is then the same code. |

**What only refuses or narrows it.**

- Failing every splice would break `sendfile`.
- The mount waits, for up to 1 s, until each thread that requested the page has run again (`waitForSplices`). That does not cover a thread that found the page cached.
- It could wait in that way for every runnable thread of the machine. Each append would then depend on unrelated processes, threads outside its PID namespace would still be missed, and run time does not prove that a thread has passed an instruction. A permanently closed gate would name the threads, at the price of an event and an OPEN for every `read`, and has the same last two defects. Neither was built.

**Other filesystems.** On ext4 under Linux 7.3, three processes spliced the last page beside `O_DIRECT` appends of 512 bytes, which also drop that page and raise the size. 176,956 of 4,017,672 splices had zeros. That count can include wider races of ext4's direct I/O.

**The fix is in the kernel.** A patch that has been posted for the stable kernels makes `fuse_splice_read` call `copy_splice_read` for `FOPEN_DIRECT_IO`, so that a splice is an ordinary READ. No kernel with it was tested. Since Linux 6.5, `do_splice_read` does the same for a source with `O_DIRECT`.
