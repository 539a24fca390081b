cp -a "$SOURCE" "$FIRST/copy"
# Within one mount, cp uses copy_file_range.
cp -a "$SECOND/copy" "$SECOND/second-copy"
describe_tree "$FIRST/second-copy"
rm -rf "$FIRST/copy"
ls "$SECOND"
