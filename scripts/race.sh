#!/bin/sh
# Runs the tests of the given packages, or of all, under the race detector.
#
# Each test gets its own process. The detector's threads contend on its shadow
# memory, so parallel tests in one process need several times the CPU time.
#
# A report of the detector fails the run, and so does a test that fails, panics or exceeds
# TEST_TIMEOUT_SECONDS. race-exclusions.txt names the tests that cannot finish when instrumented.
# Those run for a minute, and only a report of the detector counts.
set -eu
cd "$(dirname "$0")/.."

# The excluded packages test other processes, which are not instrumented.
# shellcheck disable=SC2046 # import paths contain no spaces
[ $# -gt 0 ] || set -- $(go list ./... | grep -v -E '/verify/(acceptance|modelcheck|simulation/runner|soak)$')

work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
trap 'exit 1' HUP INT TERM
# Some tests run as another user.
chmod 1777 "$work_directory"
export work_directory scripts_directory="$PWD/scripts" TEST_TIMEOUT_SECONDS="${TEST_TIMEOUT_SECONDS:-360}"
# The detector otherwise sleeps for 1 s at each exit. Its reports go to files, also those of a test's subprocess.
# It would also clear the shadow memory of each large allocation with mmap, which interrupts the other threads.
export GORACE="atexit_sleep_ms=0 clear_shadow_mmap_threshold=$((1 << 30)) log_path=$work_directory/report"

# Pebble's in-memory disk extends a file by one byte at a time. Instrumented, that takes half of the CPU time
# of a test that writes much, and delays its heartbeats. The copy has a fixed path, for the build cache.
pebble=github.com/cockroachdb/pebble/v2
go mod download $pebble
mkdir -p bin
rm -rf bin/_pebble
cp -r --no-preserve=mode "$(go list -m -f '{{.Dir}}' $pebble)" bin/_pebble
sed -i 's/append(f.n.mu.data, 0)/append(f.n.mu.data, make([]byte, int(ofs)+len(p)-len(f.n.mu.data))...)/' bin/_pebble/vfs/mem_fs.go
# In race builds, Pebble also formats a stack trace for each table iterator, under a global lock of the runtime.
# That takes most of the time of a test that reads many keys. A leaked iterator still fails Close, without the trace.
sed -i 's/stack := debug.Stack()/stack, _ := []byte(nil), debug.Stack/' bin/_pebble/file_cache.go
cp go.mod go.sum "$work_directory"
go mod edit -replace "$pebble=$PWD/bin/_pebble" "$work_directory/go.mod"

go test -modfile "$work_directory/go.mod" -race -vet=off -c -o "$work_directory/" "$@"
go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" | while read -r directory; do
	(cd "$directory" && "$work_directory/${directory##*/}.test" -test.list '^(Test|Fuzz|Example)') >"$work_directory/names"
	sed "s|^|${directory#"$PWD"/} |" "$work_directory/names"
done >"$work_directory/tests"
# The mount's tests run in real time, and their calls time out without two cores each.
# They are therefore spread among the others, which have a lower priority.
sort -k 2 -o "$work_directory/tests" "$work_directory/tests"

# The test's own timeout comes first, because it prints the goroutines.
# shellcheck disable=SC2016 # the inner shell expands these
xargs -L 1 -P "$(nproc)" sh -c '
	cd "$0"
	binary="$work_directory/${0##*/}.test"
	start_time=$(date +%s) timeout=$TEST_TIMEOUT_SECONDS report_failure=echo
	if grep -q -x -F "$0 $1" "$scripts_directory/race-exclusions.txt"; then
		timeout=60 report_failure=:
	fi
	niceness=10
	[ "$0" != internal/fs/mount ] || niceness=0
	GOMAXPROCS=2 nice -n $niceness "$scripts_directory/with-deadline.sh" $((timeout + 10)) \
		"$binary" -test.timeout "${timeout}s" -test.run "^$1\$" >"$binary.$1.output" 2>&1 || $report_failure "$binary.$1.output"
	echo "$(($(date +%s) - start_time)) s: $0 $1" >>"$work_directory/durations"
' <"$work_directory/tests" >"$work_directory/failures"

echo 'The slowest tests:'
sort -n -r "$work_directory/durations" | head -n 20
xargs -r head -v -n 200 <"$work_directory/failures"
echo "$(wc -l <"$work_directory/tests") tests ran under the race detector, and $(wc -l <"$work_directory/failures") failed"
if grep -sh '' "$work_directory"/report.* || [ -s "$work_directory/failures" ]; then
	exit 1
fi
