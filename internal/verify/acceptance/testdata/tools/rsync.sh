synchronize_tree() { rsync --archive --hard-links --xattrs --modify-window=-1 "$@"; }

synchronize_tree "$SOURCE/" "$FIRST/copy"
echo "changes through the other mount:"
synchronize_tree --itemize-changes "$SOURCE/" "$SECOND/copy"

printf damage | dd of="$SECOND/copy/large" bs=1 seek=3000000 conv=notrunc status=none
rm -r "$SECOND/copy/package1"
touch "$SECOND/copy/extra"
synchronize_tree --delete --inplace --no-whole-file "$SOURCE/" "$FIRST/copy"
describe_tree "$SECOND/copy"
