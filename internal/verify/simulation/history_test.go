package simulation

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const unknownResult = "?"

// newCall returns a call that ends after those that were passed to checkSequence before it.
func newCall(client string, input operation, result string) call {
	return call{operation: input, client: client, result: result, isUnknown: result == unknownResult}
}

func checkSequence(calls ...call) verdict {
	for index := range calls {
		calls[index].startTime, calls[index].endTime = int64(2*index), int64(2*index+1)
	}
	result, _, _ := checkCalls(calls)
	return result
}

func newFileOperation(action fileAction, length int, firstTag uint64) operation {
	return fileOperation{steps: []fileStep{{action: action, length: length, firstTag: firstTag}}}
}

func TestFileHistories(t *testing.T) {
	write1, write3 := newFileOperation(actionWrite, 2, 1), newFileOperation(actionWrite, 2, 3)
	append1, append2 := newFileOperation(actionAppend, 1, 1), newFileOperation(actionAppend, 1, 2)
	read := newFileOperation(actionRead, maxReadLength, 0)
	for name, test := range map[string]struct {
		expected verdict
		calls    []call
	}{
		"stale read":            {verdictIllegal, []call{newCall("a", write1, ""), newCall("a", write3, ""), newCall("b", read, "size 2: 1 2")}},
		"torn write":            {verdictIllegal, []call{newCall("a", write1, ""), newCall("a", write3, unknownResult), newCall("b", read, "size 2: 3 2")}},
		"unknown write is lost": {verdictLinearizable, []call{newCall("a", write1, unknownResult), newCall("a", read, "size 0:")}},
		"unknown write lands late": {verdictLinearizable, []call{
			newCall("a", write1, unknownResult), newCall("b", write3, ""), newCall("b", read, "size 2: 3 4"), newCall("b", read, "size 2: 1 2")}},
		"unknown write lands after its client's next call": {verdictIllegal, []call{
			newCall("a", write1, unknownResult), newCall("a", write3, ""), newCall("b", read, "size 2: 3 4"), newCall("b", read, "size 2: 1 2")}},
		"unknown append lands":       {verdictLinearizable, []call{newCall("a", append1, unknownResult), newCall("b", append2, "0"), newCall("b", read, "size 2: 2 1")}},
		"unknown append lands twice": {verdictIllegal, []call{newCall("a", append1, unknownResult), newCall("b", read, "size 2: 1 1")}},
		"unknown append disappears": {verdictIllegal, []call{
			newCall("a", append1, unknownResult), newCall("b", read, "size 1: 1"), newCall("b", read, "size 0:")}},
	} {
		require.Equal(t, test.expected, checkSequence(test.calls...), name)
	}
}

func TestNamespaceHistories(t *testing.T) {
	source, target := location{1, 'a'}, location{3, 'a'}
	create := newCall("a", namespaceOperation{action: actionCreate, target: source, tag: 6}, "")
	rename := namespaceOperation{action: actionRename, source: source, target: target}
	lookUp := func(name location, result string) call {
		return newCall("b", namespaceOperation{action: actionLookup, target: name}, result)
	}
	absent := syscall.ENOENT.Error()
	require.Equal(t, verdictLinearizable, checkSequence(create, newCall("a", rename, unknownResult), lookUp(source, "6"), lookUp(target, "6")))
	require.Equal(t, verdictIllegal, checkSequence(create, newCall("a", rename, unknownResult), lookUp(source, absent), lookUp(target, absent)))
	require.Equal(t, verdictIllegal, checkSequence(create, newCall("a", rename, absent), lookUp(target, "6")))
	require.Equal(t, verdictIllegal, checkSequence(newCall("a", create.operation, syscall.EEXIST.Error())))
}

func TestDecodeUnitsFindsOneWrongByte(t *testing.T) {
	data := append(encodeUnits(7, 2, 32), make([]byte, 32)...)
	tags, err := decodeUnits(data, 32)
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 8, 0}, tags)
	for index := range data {
		data[index]++
		_, err := decodeUnits(data, 32)
		require.Error(t, err, "byte %d", index)
		data[index]--
	}
}
