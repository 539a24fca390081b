# Sourced by the scripts in this directory. Defines $nereid and start_temporary_cluster.

nereid="$(dirname "$0")/../bin/nereid"

remove_cluster() {
	if [ -e "$directory/cluster.toml" ]; then
		"$nereid" cluster stop "$directory"
	fi
	rm -rf --one-file-system "$directory"
}

# start_temporary_cluster NODES MOUNTS [FLAG...] starts a cluster with default
# settings in a new $directory, and removes it when the script exits.
start_temporary_cluster() {
	directory="$(mktemp -d "${TMPDIR:-/var/tmp}/nereid-$(basename "$0" .sh).XXXXXX")"
	trap remove_cluster EXIT
	trap 'exit 1' HUP INT PIPE TERM
	echo "Starting $1 nodes and $2 mounts in $directory"
	node_count="$1"
	mount_count="$2"
	shift 2
	"$nereid" cluster start "$directory" --nodes "$node_count" --mounts "$mount_count" "$@" >/dev/null
}
