#!/bin/sh
# Runs the tests of the given packages, or of all, under the race detector.
#
# Each test gets its own process. The detector's threads contend on its shadow
# memory, so parallel tests in one process need several times the CPU time.
#
# Only a report of the detector fails the run. A test is stopped after TEST_TIMEOUT, and
# one in real time can miss its deadlines when instrumented; such tests are listed.
set -eu
cd "$(dirname "$0")/.."

# The excluded packages test other processes, which are not instrumented.
# shellcheck disable=SC2046 # import paths contain no spaces
[ $# -gt 0 ] || set -- $(go list ./... | grep -v -E '/verify/(acceptance|modelcheck|simulation/runner|soak)$')

# A stopped test leaves its mounts.
remove_work_directory() {
	findmnt -rn -o TARGET | grep "^$work_directory/" | xargs -r umount -l || true
	rm -rf --one-file-system "$work_directory"
}

work_directory="$(mktemp -d)"
trap remove_work_directory EXIT
trap 'exit 1' HUP INT TERM
# Some tests run as another user.
chmod 1777 "$work_directory"
export work_directory TEST_TIMEOUT="${TEST_TIMEOUT:-1m}"
# The detector otherwise sleeps for 1 s at each exit. Its reports go to files, also those of a test's subprocess.
export GORACE="atexit_sleep_ms=0 log_path=$work_directory/report"

go test -race -vet=off -c -o "$work_directory/" "$@"
go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" | while read -r directory; do
	(cd "$directory" && "$work_directory/${directory##*/}.test" -test.list '^(Test|Fuzz|Example)') >"$work_directory/names"
	sed "s|^|${directory#"$PWD"/} |" "$work_directory/names"
done >"$work_directory/tests"

# shellcheck disable=SC2016 # the inner shell expands these
xargs -L 1 -P "$(nproc)" sh -c '
	cd "$0"
	binary="$work_directory/${0##*/}.test"
	TMPDIR="$work_directory" GOMAXPROCS=2 "$binary" -test.timeout "$TEST_TIMEOUT" -test.run "^$1\$" >"$binary.$1.output" 2>&1 ||
		echo "$0 $1 did not complete: $(grep -m 1 -E "^(panic|fatal error|--- FAIL)" "$binary.$1.output")"
' <"$work_directory/tests" | tee "$work_directory/incomplete"

echo "$(wc -l <"$work_directory/tests") tests ran under the race detector, and $(wc -l <"$work_directory/incomplete") did not complete"
if grep -sh '' "$work_directory"/report.* || grep -h -A 40 '^fatal error: checkptr' "$work_directory"/*.output; then
	exit 1
fi
