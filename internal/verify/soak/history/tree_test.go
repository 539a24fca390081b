package history

import (
	"syscall"
	"testing"
)

func TestCheckTree(t *testing.T) {
	// The root holds directories 1 and 2, which are empty, and a file.
	file, otherFile, otherDirectory := Object{ID: 9}, Object{ID: 10}, Object{ID: 12, IsDirectory: true}
	initial := Tree{{GetDirectory(1), GetDirectory(2), file}}
	atFirstDirectory, atSecondDirectory, atFile, unused := Entry{0, 0}, Entry{0, 1}, Entry{0, 2}, Entry{0, 3}
	inFirst, inSecond := Entry{1, 0}, Entry{2, 0}

	long, first, second := newCall(0, 20, nil), newCall(4, 5, nil), newCall(6, 7, nil)
	fail := func(call Call, errno syscall.Errno) Call { return newCall(call.Start, call.End, errno) }
	failed := newCall(0, 1, syscall.EIO)
	move := func(call Call, kind TreeKind, entry, target Entry) TreeOperation {
		return TreeOperation{Call: call, Kind: kind, Entry: entry, Target: target}
	}
	use := func(call Call, kind TreeKind, entry Entry, object Object) TreeOperation {
		return TreeOperation{Call: call, Kind: kind, Entry: entry, Object: object}
	}
	miss := func(call Call, entry Entry) TreeOperation {
		return use(fail(call, syscall.ENOENT), Lookup, entry, Object{})
	}
	list := func(third, fourth uint8) TreeOperation {
		return TreeOperation{Call: second, Kind: List, Listing: Listing{syscall.DT_DIR, syscall.DT_DIR, third, fourth}}
	}
	countLinks := func(count int) TreeOperation {
		return TreeOperation{Call: second, Kind: CountLinks, Object: file, LinkCount: count}
	}

	for name, test := range map[string]struct {
		operations []TreeOperation
		isLegal    bool
	}{
		"one exclusive create":        {[]TreeOperation{use(long, Create, unused, otherFile), use(fail(first, syscall.EEXIST), Create, unused, Object{ID: 11})}, true},
		"two exclusive creates":       {[]TreeOperation{use(long, Create, unused, otherFile), use(first, Create, unused, Object{ID: 11})}, false},
		"create that fails on itself": {[]TreeOperation{use(fail(first, syscall.EEXIST), Create, unused, otherFile), use(second, Lookup, unused, otherFile)}, false},
		"stale negative lookup":       {[]TreeOperation{use(first, Create, unused, otherFile), miss(second, unused)}, false},
		"stale positive lookup":       {[]TreeOperation{use(first, Unlink, atFile, Object{}), use(second, Lookup, atFile, file)}, false},
		"rename":                      {[]TreeOperation{move(long, Rename, atFile, inFirst), miss(first, atFile), use(second, Lookup, inFirst, file)}, true},
		"rename leaves two names":     {[]TreeOperation{move(long, Rename, atFile, inFirst), use(first, Lookup, inFirst, file), use(second, Lookup, atFile, file)}, false},
		"rename leaves no name":       {[]TreeOperation{move(long, Rename, atFile, inFirst), miss(first, atFile), miss(second, inFirst)}, false},
		"failed rename lands late":    {[]TreeOperation{move(failed, Rename, atFile, inFirst), miss(first, inFirst), miss(second, atFile)}, true},
		"failed rename lands partly":  {[]TreeOperation{move(failed, Rename, atFile, inFirst), miss(first, atFile), miss(second, inFirst)}, false},
		"cycle is refused":            {[]TreeOperation{move(long, Rename, atFirstDirectory, inSecond), move(fail(first, syscall.EINVAL), Rename, atSecondDirectory, inFirst)}, true},
		"cycle":                       {[]TreeOperation{move(long, Rename, atFirstDirectory, inSecond), move(first, Rename, atSecondDirectory, inFirst)}, false},
		"directory replaces a file":   {[]TreeOperation{move(first, Rename, atFirstDirectory, atFile)}, false},
		"file replaces a directory":   {[]TreeOperation{move(first, Rename, atFile, atFirstDirectory)}, false},
		"ignored RENAME_NOREPLACE":    {[]TreeOperation{move(first, RenameNoReplace, atFirstDirectory, atSecondDirectory)}, false},
		"exchange":                    {[]TreeOperation{move(first, Exchange, atFile, atFirstDirectory), use(second, Lookup, atFile, GetDirectory(1))}, true},
		"rmdir races with create":     {[]TreeOperation{use(long, RemoveDirectory, atFirstDirectory, Object{}), use(first, Create, inFirst, otherFile)}, false},
		"unexplained errno":           {[]TreeOperation{use(fail(first, syscall.ESTALE), Unlink, atFile, Object{})}, false},
		"rmdir is overtaken once":     {[]TreeOperation{use(fail(long, syscall.ESTALE), RemoveDirectory, atFirstDirectory, Object{}), move(first, Exchange, atFirstDirectory, atSecondDirectory)}, false},
		"rmdir is overtaken twice":    {[]TreeOperation{use(fail(long, syscall.ESTALE), RemoveDirectory, atFirstDirectory, Object{}), move(first, Exchange, atFirstDirectory, atSecondDirectory), move(second, Exchange, atFirstDirectory, atSecondDirectory)}, true},
		"empty target is not empty":   {[]TreeOperation{move(fail(first, syscall.ENOTEMPTY), Rename, atFirstDirectory, atSecondDirectory)}, false},
		"ENOTEMPTY without a move":    {[]TreeOperation{use(first, Create, inFirst, otherDirectory), move(fail(second, syscall.ENOTEMPTY), Rename, inFirst, atSecondDirectory)}, false},
		"ENOTEMPTY after a move":      {[]TreeOperation{use(first, Create, inFirst, otherDirectory), move(first, Rename, atFirstDirectory, unused), move(fail(second, syscall.ENOTEMPTY), Rename, inFirst, atSecondDirectory)}, true},
		"EINVAL without a move":       {[]TreeOperation{move(fail(first, syscall.EINVAL), Rename, atFirstDirectory, inSecond)}, false},
		"EINVAL after a move":         {[]TreeOperation{move(first, Rename, atSecondDirectory, unused), move(fail(second, syscall.EINVAL), Rename, atFirstDirectory, inSecond)}, true},
		"EINVAL within the root":      {[]TreeOperation{move(first, Rename, atSecondDirectory, inFirst), move(fail(second, syscall.EINVAL), Rename, atFile, unused)}, false},
		"EISDIR after a change":       {[]TreeOperation{use(first, Create, unused, otherFile), move(fail(second, syscall.EISDIR), Rename, atFile, unused)}, false},
		"EISDIR during a change":      {[]TreeOperation{use(first, Create, unused, otherFile), move(fail(long, syscall.EISDIR), Rename, atFile, unused)}, true},
		"listing during a rename":     {[]TreeOperation{move(long, Rename, atFile, unused), list(0, syscall.DT_REG)}, true},
		"listing with both names":     {[]TreeOperation{move(long, Rename, atFile, unused), list(syscall.DT_REG, syscall.DT_REG)}, false},
		"listing with neither name":   {[]TreeOperation{move(long, Rename, atFile, unused), list(0, 0)}, false},
		"link count":                  {[]TreeOperation{use(first, Link, inFirst, file), countLinks(2)}, true},
		"stale link count":            {[]TreeOperation{use(first, Link, inFirst, file), countLinks(1)}, false},
		"link to a removed file":      {[]TreeOperation{use(first, Unlink, atFile, Object{}), use(second, Link, inFirst, file)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			expectedMessage := notLinearizable
			if test.isLegal {
				expectedMessage = ""
			}
			assertVerdict(t, expectedMessage, CheckTree(initial, test.operations))
		})
	}
}
