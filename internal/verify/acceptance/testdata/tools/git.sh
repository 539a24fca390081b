export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
export GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com GIT_{AUTHOR,COMMITTER}_DATE='2020-01-01T00:00:00Z'

git init --quiet --template= --initial-branch=main "$FIRST/origin"
git -C "$FIRST/origin" --work-tree "$SOURCE" add --all
git -C "$FIRST/origin" commit --quiet --message initial
git clone --quiet --template= "$SECOND/origin" "$SECOND/clone"

directories=("$FIRST/clone" "$SECOND/clone")
for index in 0 1 2 3; do
	echo "$index" >>"${directories[index % 2]}/package$index/source/file$index"
	git -C "${directories[1 - index % 2]}" commit --quiet --all --message "change $index"
done
git -C "$FIRST/clone" gc --quiet --prune=now
git -C "$SECOND/clone" fsck --strict --full
git -C "$SECOND/clone" status --porcelain
git -C "$SECOND/clone" log --stat
