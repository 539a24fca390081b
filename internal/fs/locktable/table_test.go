package locktable_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/fs/locktable"
)

// byteCount is the length of the model. Its last byte stands for all bytes up to math.MaxInt64.
const byteCount = 12

// byteModel holds the type with which each owner has locked each byte.
type byteModel map[locktable.Owner][byteCount]locktable.Type

func (m byteModel) hasConflict(request locktable.Lock) bool {
	for owner, types := range m {
		for _, held := range types[request.FirstOffset : min(request.LastOffset, byteCount-1)+1] {
			if owner != request.Owner && owner.IsFlock == request.Owner.IsFlock &&
				min(held, request.Type) != locktable.Unlock && max(held, request.Type) == locktable.Write {
				return true
			}
		}
	}
	return false
}

// listLocks returns the maximal runs of equal type.
func (m byteModel) listLocks() (locks locktable.Table) {
	for owner, types := range m {
		for first := 0; first < byteCount; {
			last := first
			for last+1 < byteCount && types[last+1] == types[first] {
				last++
			}
			if types[first] != locktable.Unlock {
				locks = append(locks, makeLock(owner, types[first], first, last))
			}
			first = last + 1
		}
	}
	return locks
}

func makeLock(owner locktable.Owner, lockType locktable.Type, first, last int) locktable.Lock {
	lock := locktable.Lock{Owner: owner, Type: lockType, FirstOffset: int64(first), LastOffset: int64(last)}
	if last == byteCount-1 {
		lock.LastOffset = math.MaxInt64
	}
	return lock
}

func TestTableMatchesAByteModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table locktable.Table
		model := byteModel{}
		for range 40 {
			owner := locktable.Owner{
				SessionID: rapid.Uint64Range(1, 2).Draw(t, "session"), ID: rapid.Uint64Range(1, 2).Draw(t, "owner"), IsFlock: rapid.Bool().Draw(t, "isFlock"),
			}
			first := rapid.IntRange(0, byteCount-1).Draw(t, "first")
			last := rapid.IntRange(first, byteCount-1).Draw(t, "last")
			request := makeLock(owner, locktable.Type(rapid.IntRange(0, 2).Draw(t, "type")), first, last)
			require.Equal(t, model.hasConflict(request), table.FindConflict(request) != nil)
			if model.hasConflict(request) {
				continue
			}
			types := model[owner]
			for index := first; index <= last; index++ {
				types[index] = request.Type
			}
			model[owner] = types

			var err error
			table, err = locktable.Decode(table.SetLock(request).Encode())
			require.NoError(t, err)
			require.ElementsMatch(t, model.listLocks(), table)
			require.Equal(t, types != [byteCount]locktable.Type{}, table.HasOwner(owner))
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("short"))
	f.Add(locktable.Table{makeLock(locktable.Owner{SessionID: 1}, locktable.Read, 0, 5)}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := locktable.Decode(data); err == nil {
			require.Len(t, table.Encode(), len(data))
		}
	})
}
