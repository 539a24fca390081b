#!/bin/sh
# Measures what keeping the kernel's cache current costs, on a temporary cluster.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

start_temporary_cluster 3 8
python3 "$(dirname "$0")/bench_page_cache.py" "$directory"/mnt/*
"$nereid" bench small-files --duration 2s "$directory"/mnt/*
