# Prints everything that a faithful copy preserves of the tree at $1.
describe_tree() (
	cd "$1"
	find . -mindepth 1 \( -type d -printf '%p %M %U:%G %T@\n' \) -o -printf '%p %M %U:%G %T@ %n %s %l\n' | sort
	find . -type f -print0 | sort -z | xargs -0 cksum
)

# Waits for each background job, and fails if one of them has failed.
wait_for_processes() {
	for process_id; do wait "$process_id"; done
}
