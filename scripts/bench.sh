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

# time_copy SOURCE DESTINATION SIZE_MIB prints the rate of nereid cp in MB/s.
time_copy() {
	start_nanoseconds="$(date +%s%N)"
	"$nereid" cp --quiet "$1" "$2"
	echo "$(($3 * 1048576 * 1000 / ($(date +%s%N) - start_nanoseconds)))"
}

# run_copy SIZE_MIB
run_copy() {
	head -c "$1M" /dev/urandom >"$directory/source"
	sync "$directory/source"
	in_rate="$(time_copy "$directory/source" nereid:/copy "$1")"
	out_rate="$(time_copy nereid:/copy "$directory/copy" "$1")"
	cmp "$directory/source" "$directory/copy"
	rm "$directory/source" "$directory/copy" "$directory/mnt/0/copy"
	print_result "nereid cp, $1 MiB" "in_mb_per_second=$in_rate out_mb_per_second=$out_rate"
}

start_temporary_cluster 6 4
export NEREID_CONFIG="$directory/client.toml"
run_case "Durable write, 4KiB" write-latency --write-size 4KiB --duration "$duration"
run_case "Durable write, 128KiB" write-latency --write-size 128KiB --duration "$duration"
run_case "64 appenders to one file" append --workers 64 --duration "$duration"
run_case "Small files, separate directories" small-files --duration "$duration"
run_case "Small files, one directory" small-files --shared-directory --duration "$duration"
run_case "First stat from another mount" stat --files "$((100 / divisor))"
run_case "ls -l, $((10000 / divisor)) entries" list --entries "$((10000 / divisor))"
run_case "Sequential read, 32KiB" read --read-size 32KiB --file-size "$((512 / divisor))MiB"
run_case "Zipf reads, 16KiB" skewed-read --file-size "$((512 / divisor))MiB" --duration "$duration"
run_case "Mixed write sizes, 1 writer" mixed-writes --file-size "$((256 / divisor))MiB"
run_case "Mixed write sizes, 16 writers" mixed-writes --workers 16 --shuffle --file-size "$((512 / divisor))MiB"
run_case "64KiB writes, 6 tailing readers" tail --duration "$duration"
run_case "Go client, one file" client-stream --file-size "$((1024 / divisor))MiB"
run_copy "$((1024 / divisor))"
# The handoffs are last, because the reclamation of their files would disturb the other cases.
run_handoff 1 4MiB 512
run_handoff 64 16KiB 8
run_handoff 1 16KiB 128
run_handoff 8 4MiB 512
"$nereid" fsck
