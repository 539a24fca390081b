run_sql() { sqlite3 -bail -cmd '.timeout 120000' "$1/database"; }

run_sql "$FIRST" <<<'CREATE TABLE counter(value); INSERT INTO counter VALUES (0); CREATE TABLE log(value PRIMARY KEY, writer, padding);'
process_ids=()
for directory in "$FIRST" "$SECOND" "$FIRST" "$SECOND"; do
	for _ in {1..10}; do
		echo "BEGIN IMMEDIATE; UPDATE counter SET value = value + 1;"
		echo "INSERT INTO log SELECT value, ${#process_ids[@]}, randomblob(3000) FROM counter; COMMIT;"
		echo "SELECT 'the counter differs from the log' FROM counter WHERE value != (SELECT count(*) FROM log);"
	done | run_sql "$directory" &
	process_ids+=($!)
done
wait_for_processes "${process_ids[@]}"
run_sql "$SECOND" <<<'VACUUM;'
run_sql "$FIRST" <<<'PRAGMA integrity_check; SELECT value FROM counter; SELECT writer, count(*) FROM log GROUP BY writer;'
