#!/bin/sh
# Starts a cluster in a temporary directory, runs the handoff and removes the cluster.
# The arguments are passed to "nereid bench handoff".
set -eu

nereid="$(dirname "$0")/../bin/nereid"
directory="$(mktemp -d "${TMPDIR:-/var/tmp}/nereid-demo.XXXXXX")"

remove_cluster() {
	if [ -e "$directory/cluster.toml" ]; then
		"$nereid" cluster stop "$directory"
	fi
	rm -rf --one-file-system "$directory"
}
trap remove_cluster EXIT
trap 'exit 1' HUP INT TERM

echo "Starting 3 nodes and 2 mounts in $directory"
"$nereid" cluster start "$directory" --nodes 3 --mounts 2 >/dev/null
printf '\nEach worker writes, rewrites, truncates and renames a file, which the other mount verifies.\n'
"$nereid" bench handoff "$directory"/mnt/* --workers 4 --file-size 256MiB "$@"
echo
"$nereid" status --config "$directory/client.toml"
