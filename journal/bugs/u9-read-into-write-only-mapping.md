# U9: `read` into a mapping with `PROT_WRITE` alone gave `EFAULT`

**Found by** an independent test with xfstests generic/800.

**Cause.** The mount stores a read's bytes in a shared mapping itself, and reads each page back to see that no drop has raced with the store. `process_vm_readv` refuses a mapping without `PROT_READ`.

**Fix** (`internal/fs/mount/caller/delivery.go`). Such a page is read back through `/proc/TID/mem`. Merely skipping the check would have reopened the race for these mappings. A kernel that also refuses that read (`proc_mem.force_override`) leaves the rest of the buffer to the kernel's own copy, as for an uninspectable caller.

**Test.** `TestReadFillsMappingWithoutReadPermission` fails at 30da106c.
