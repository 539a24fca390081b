#!/bin/sh
# Times ordinary programs on a temporary cluster.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

start_temporary_cluster 3 4
python3 "$(dirname "$0")/bench_programs.py" "$directory"/mnt/*
