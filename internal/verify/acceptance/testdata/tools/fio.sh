# Writes through the first mount, and verifies through both.
run_job() {
	local options=(--name="$1" --verify=crc32c --verify_fatal=1 --randseed=1 --output=report "${@:2}")
	(cd "$FIRST" && fio "${options[@]}")
	(cd "$SECOND" && fio "${options[@]}" --verify_only)
	echo "$1: $(grep -o 'err= *[0-9]*' "$FIRST/report" | xargs)"
}

run_job sequential --rw=write --bs=4m --size=64m --end_fsync=1
run_job random --rw=randwrite --bsrange=512-64k --size=4m --numjobs=2 --end_fsync=1
run_job asynchronous --rw=randwrite --bs=64k --size=8m --ioengine=libaio --iodepth=8 --direct=1 --end_fsync=1
run_job mapped --rw=randwrite --bs=4k --size=1m --ioengine=mmap --end_fsync=1
