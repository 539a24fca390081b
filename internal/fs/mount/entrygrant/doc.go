// Package entrygrant records which directory entries the kernel may use without a LOOKUP.
//
// A grant is a LOOKUP reply with an entry timeout. The timeout starts when the caller applies the reply, which
// a pause of the mount or of the caller delays for any time, so no lease can cover it. An invalidation cannot end it either,
// because that needs the lock of the directory, and detaches the mounts below the entry.
//
// Attribute timeouts are zero, however, so a call sends a GETATTR of a directory before it uses an entry in it.
// The user of a Table keeps every answer current with these rules:
//
//  1. It adds a grant before the reply, and sends the timeout only if a lease shows the entry afterwards.
//  2. It confirms a reply once the thread is known to have applied it. The grant ends ExpiryDelay later.
//  3. It answers the GETATTR of a directory only when each listed grant has been found current, or has ended.
//  4. It suspends a directory while it waits for a grant. Writers on other mounts never wait for one.
//  5. It lets the kernel move an entry only after its last grant has ended, because the timeout would move too.
//
// The package performs no I/O, and gets the time from its user. See journal/design/kernel-entries.md.
package entrygrant
