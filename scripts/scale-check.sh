#!/bin/sh
# Runs the mixed load on a temporary cluster of 60 nodes and 300 mounts, and then fsck.
# The exit status is nonzero after a failed call, an incorrect result, an election
# without a failure, an expired session or damage. It needs bin/nereid, root and 32 cores.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

# sum_metric NAME adds a metric over all nodes.
sum_metric() {
	for address_file in "$directory"/debug/node-*; do
		curl --silent --show-error --fail "http://$(cat "$address_file")/metrics"
	done | awk -v name="$1" -v expected_count="$node_count" '$1 == name { sum += $2; count++ } END { print sum; exit count != expected_count }'
}

start_seconds="$(date +%s)"
start_temporary_cluster 60 300 --debug
echo "Usable after $(($(date +%s) - start_seconds)) s"
export NEREID_CONFIG="$directory/client.toml"

"$nereid" bench mixed "$directory"/mnt/* --duration "${DURATION:-1m}" --max-file-size 256MiB --file-rate 10
"$nereid" fsck

campaign_count="$(sum_metric nereid_failover_campaigns_total)"
expired_count="$(sum_metric nereid_sessions_expired_total)"
echo "$campaign_count campaigns without a failure, $expired_count expired sessions"
[ "$campaign_count" = 0 ] && [ "$expired_count" = 0 ]
