#!/bin/sh
# Starts a cluster in a temporary directory, runs the handoff and removes the cluster.
# The arguments are passed to "nereid bench handoff".
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

start_temporary_cluster 3 2
printf '\nEach worker writes, rewrites, truncates and renames a file, which the other mount verifies.\n'
"$nereid" bench handoff "$directory"/mnt/* --workers 4 --file-size 256MiB "$@"
echo
"$nereid" status --config "$directory/client.toml"
