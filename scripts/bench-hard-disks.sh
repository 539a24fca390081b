#!/bin/sh
# Measures a temporary cluster whose chunks are on modeled hard disks (internal/verify/harddisk), and whose
# engines are in $TMPDIR. It needs bin/nereid, bin/harddisk, root, loop devices, jq and 10 GB.
# FILESYSTEM is xfs, xfs-external-log or ext4, and ERASURE_CODE is 4+2 or off.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

root="$(mktemp -d "${TMPDIR:-/var/tmp}/nereid-bench-hard-disks.XXXXXX")"
directory="$root/cluster"
export NEREID_CONFIG="$directory/client.toml"

remove_disks() {
	rm -f "$root/reading"
	"$nereid" cluster stop "$directory" || true
	umount "$directory"/node/* || true
	umount --lazy "$root"/model/* || true
	rm -rf --one-file-system "$root"
}
trap remove_disks EXIT
trap 'exit 1' HUP INT PIPE TERM

# create_disk INDEX mounts a new disk on the data directory of that node.
create_disk() {
	mkdir -p "$root/model/$1" "$directory/node/$1"
	truncate --size 64G "$root/$1.image"
	log_device=""
	case "${FILESYSTEM:-xfs}" in
	xfs) mkfs.xfs -q "$root/$1.image" ;;
	xfs-external-log)
		truncate --size 64M "$root/$1.log"
		log_device="$(losetup --find --show "$root/$1.log")"
		mkfs.xfs -q -l "logdev=$log_device" "$root/$1.image"
		;;
	ext4) mkfs.ext4 -q -T largefile4 -J size=64 -E lazy_itable_init=0 "$root/$1.image" ;;
	esac
	("$(dirname "$nereid")/harddisk" "$root/$1.image" "$root/model/$1" &)
	timeout 10 sh -c 'until [ -e "$0" ]; do sleep 0.1; done' "$root/model/$1/disk"
	device="$(losetup --find --show --direct-io=on "$root/model/$1/disk")"
	mount -o "noatime${log_device:+,logdev=$log_device}" "$device" "$directory/node/$1"
	losetup --detach "$device" ${log_device:+"$log_device"} # This takes effect at the unmount.
}

read_counts() {
	cat "$root"/model/*/counts | awk -v time="$(date +%s.%N)" '{ for (i = 1; i <= 5; i++) sum[i] += $i }
		END { printf "%d %d %d %.0f %f %s", sum[1], sum[2], sum[3], sum[4], sum[5], time }'
}

# measure_phase NAME COMMAND... prints the accesses of all disks during COMMAND, for each GB that they transferred.
measure_phase() {
	name="$1"
	shift
	counts="$(read_counts)"
	"$@"
	echo "$counts $(read_counts)" | awk -v name="$name" '{ gb = ($10 - $4 + 1) / 1e9
		printf "%s: seconds=%.1f disk_gb=%.3f seeks=%d busy_seconds=%.1f accesses_per_gb=%.0f seeks_per_gb=%.0f flushes_per_gb=%.0f\n",
			name, $12 - $6, gb, $8 - $2, $11 - $5, ($7 - $1) / gb, ($8 - $2) / gb, ($9 - $3) / gb }'
}

write_files() {
	seq 4 | xargs -P 4 -I INDEX dd if="$root/data" of="$directory/mnt/0/INDEX" bs=4M status=none
}

# read_files MOUNT_INDEX FILE...
read_files() {
	mount_index="$1"
	shift
	printf '%s\n' "$@" | xargs -P 4 -I INDEX cmp "$root/data" "$directory/mnt/$mount_index/INDEX"
}

# wait_for_status FILTER
wait_for_status() {
	until "$nereid" status --json 2>/dev/null | jq --exit-status "$1" >/dev/null; do sleep 0.2; done
}

# kill_node INDEX returns when the repair begins.
kill_node() {
	"$nereid" cluster kill-node "$directory" "$1" >/dev/null
	wait_for_status '.repair.under_replicated_bytes > 0 and .repair.copy_count > 0'
}

wait_for_repair() {
	wait_for_status '.repair.under_replicated_bytes == 0'
}

# read_random_blocks prints the milliseconds of each read.
read_random_blocks() {
	while [ -e "$root/reading" ]; do
		dd if="$directory/mnt/3/$(shuf -i 1-4 -n 1)" of=/dev/null bs=16K count=1 skip="$(shuf -i 0-32767 -n 1)" 2>&1
	done | awk '/copied/ { print $(NF - 3) * 1000; fflush() }'
}

# run_beside_readers COMMAND...
run_beside_readers() {
	touch "$root/reading"
	for _ in 1 2 3 4; do read_random_blocks & done | sort -n |
		awk '{ times[NR] = $1 } END { printf "reads: count=%d p50_milliseconds=%.0f p90_milliseconds=%.0f\n", NR, times[int(NR / 2)], times[int(NR * 0.9)] }' &
	"$@"
	rm "$root/reading"
	wait
}

# delete_files waits for the epochs, and then for the delay before holes are punched.
delete_files() {
	rm "$directory/mnt/0/1" "$directory/mnt/0/2"
	sleep 25
}

head --bytes 512M /dev/urandom >"$root/data"
for index in $(seq 0 7); do create_disk "$index"; done
node_flags="--node-flag=--engine-directory=$root/engines --node-flag=--read-cache-size=64MiB"
# shellcheck disable=SC2086
"$nereid" cluster start "$directory" --nodes 8 --mounts 4 --erasure-code "${ERASURE_CODE:-4+2}" $node_flags --node-flag=--repair-delay=3s >/dev/null

measure_phase "4 writers" write_files
measure_phase "1 reader" read_files 1 1
measure_phase "3 readers" read_files 2 2 3 4
kill_node 7
measure_phase "repair" wait_for_repair
kill_node 6
measure_phase "repair beside 4 readers" run_beside_readers wait_for_repair
measure_phase "handoff, 8 x 4 MiB" "$nereid" bench handoff "$directory"/mnt/* --workers 8 --file-size 128MiB --json
measure_phase "handoff, 8 x 16 KiB" "$nereid" bench handoff "$directory"/mnt/* --workers 8 --file-size 32MiB --write-size 16KiB --json
measure_phase "deletion" delete_files
"$nereid" cluster stop "$directory" >/dev/null
# shellcheck disable=SC2086
"$nereid" cluster start "$directory" $node_flags --node-flag=--scrub-interval=40s >/dev/null
wait_for_status '.scrub.bytes_per_second > 0'
measure_phase "scrub beside 4 readers" run_beside_readers sleep 4
measure_phase "rest of the scrub" wait_for_status '.scrub == null'
read_files 1 3 4
