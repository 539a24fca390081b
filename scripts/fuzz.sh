#!/bin/sh
# Usage: scripts/fuzz.sh DURATION. Runs every fuzz target for DURATION.
set -eu

grep -r --include='*_test.go' -o '^func Fuzz[A-Za-z]*' client cmd internal | sort | while IFS=': ' read -r path _ target; do
	echo "$target"
	go test "./$(dirname "$path")" -run '^$' -fuzz "^$target\$" -fuzztime "$1" </dev/null
done
