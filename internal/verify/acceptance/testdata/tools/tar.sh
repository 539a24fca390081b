tar --create --format=posix --sparse --file "$FIRST/archive.tar" --directory "$SOURCE" .
mkdir "$SECOND/tree"
tar --extract --preserve-permissions --file "$SECOND/archive.tar" --directory "$SECOND/tree"
tar --compare --file "$FIRST/archive.tar" --directory "$FIRST/tree"
# tar fails if the status of a file changes while it is read.
tar --create --file - --directory "$FIRST/tree" . | wc -c
describe_tree "$FIRST/tree"
