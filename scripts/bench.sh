#!/bin/sh
# Runs every benchmark on a temporary cluster, prints one line for each, and runs fsck.
# The first failed call or incorrect result ends the run with a nonzero exit status.
# SIZE_DIVISOR divides each duration, file size and file count, for a quick check.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

divisor="${SIZE_DIVISOR:-1}"
case "$divisor" in
[1-9] | [1-9][0-9] | 100) ;;
*)
	echo "SIZE_DIVISOR must be an integer between 1 and 100, got '$divisor'" >&2
	exit 2
	;;
esac
duration="$((3000 / divisor))ms"

print_result() {
	printf '%-36s %s\n' "$1" "$2"
}

# run_case LABEL CASE [FLAG...] keeps the files of the case, so that fsck checks them.
run_case() {
	label="$1"
	shift
	output="$("$nereid" bench "$@" --keep-files "$directory"/mnt/*)"
	print_result "$label" "$output"
}

# run_handoff WORKER_COUNT WRITE_SIZE FILE_SIZE_MIB
run_handoff() {
	output="$("$nereid" bench handoff --json --workers "$1" --write-size "$2" --file-size "$(($3 * 1024 / divisor))KiB" "$directory"/mnt/*)"
	print_result "Handoff, $1 x $2 writes" "$(echo "$output" |
		awk -F '[":, ]+' '/verified_gb_per_second|longest_stall_seconds/ { printf "%s%s=%.3g", separator, $2, $3; separator = " " }')"
}

start_temporary_cluster 6 4
run_case "Durable write, 4KiB" write-latency --write-size 4KiB --duration "$duration"
run_case "Durable write, 128KiB" write-latency --write-size 128KiB --duration "$duration"
run_case "64 appenders to one file" append --workers 64 --duration "$duration"
run_case "Small files, separate directories" small-files --duration "$duration"
run_case "Small files, one directory" small-files --shared-directory --duration "$duration"
run_case "First stat from another mount" stat --files "$((100 / divisor))"
run_case "ls -l, $((10000 / divisor)) entries" list --entries "$((10000 / divisor))"
run_case "Sequential read, 32KiB" read --read-size 32KiB --file-size "$((512 / divisor))MiB"
# The handoffs are last, because the reclamation of their files would disturb the other cases.
run_handoff 1 4MiB 512
run_handoff 64 16KiB 8
run_handoff 1 16KiB 128
run_handoff 8 4MiB 512
"$nereid" fsck --config "$directory/client.toml"
