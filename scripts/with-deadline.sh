#!/bin/sh
# Usage: with-deadline.sh DURATION COMMAND...
# Runs COMMAND with a temporary directory of its own, and ends it after DURATION.
#
# No signal ends a process that waits for a reply of its own FUSE mount. A forced unmount does,
# so every mount that remains in that directory gets one.
set -eu

clean_up() {
	findmnt -rn -o TARGET | grep "^$TMPDIR/" | sort -r | while read -r target; do
		umount --force --lazy --no-canonicalize "$(/usr/bin/printf %b "$target")" || true
	done
	rm -rf --one-file-system "$TMPDIR" || true
}

# The name is short because the path of a Unix socket has at most 107 bytes.
TMPDIR=$(mktemp -d -t XXXXX)
export TMPDIR
trap clean_up EXIT
# Some tests run as another user.
chmod 1777 "$TMPDIR"

timeout --verbose --kill-after=10s "$@" &
trap 'kill $!; wait; exit 1' HUP INT TERM
wait $!
