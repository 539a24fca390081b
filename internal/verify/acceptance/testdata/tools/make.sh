cat >"$FIRST/Makefile" <<'END'
program: $(patsubst %.c,%.o,$(wildcard *.c))
	$(CC) -o $@ $^
END
echo 'int total;' >"$FIRST/total.c"
printf '#include <stdio.h>\nextern int total;\nint main(void) { printf("%%d\\n", total); }\n' >"$FIRST/main.c"
write_module() {
	echo "extern int total; __attribute__((constructor)) static void add(void) { total += $3; }" >"$1/module$2.c"
}
for index in {1..40}; do write_module "$FIRST" "$index" "$index"; done

# The standard error would have any warning about clock skew.
run_make() { MAKEFLAGS= make --jobs=4 --no-print-directory --directory "$1" 2>&1 | sort; }
run_make "$SECOND"
"$FIRST/program"
run_make "$FIRST"
# The pause is for the local filesystem, whose times advance once per kernel tick.
sleep 0.02
write_module "$SECOND" 7 1000
run_make "$FIRST"
"$SECOND/program"
