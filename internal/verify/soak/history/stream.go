package history

import (
	"cmp"
	"fmt"
	"slices"
)

// StreamCall is a write to a file that one client extends, or an observation of its size.
type StreamCall struct {
	Call
	// Size is the size after a write, or the one that a stat or a read to the end returned.
	Size int64
	// ModifyTime is in nanoseconds, and 0 unless the call is a stat.
	ModifyTime int64
}

// CheckStream checks that the writes and the successful observations of an initially empty file are linearizable,
// and that each size has one mtime, which rises with it. writes are in order, and only the last may have failed.
func CheckStream(writes, observations []StreamCall) error {
	writesBySize := map[int64]StreamCall{0: {}}
	calls := slices.Clone(observations)
	for _, write := range writes {
		if writesBySize[write.Size] = write; write.Err == nil {
			calls = append(calls, write)
		}
	}
	slices.SortFunc(calls, func(a, b StreamCall) int { return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Start, b.Start)) })
	// latest is the call so far that started last.
	var latest, lastStat StreamCall
	for _, call := range calls {
		if write, isWritten := writesBySize[call.Size]; !isWritten || write.Start > call.End {
			return fmt.Errorf("call %v returned size %d, at which no write that had begun ends", call.Call, call.Size)
		}
		if call.End < latest.Start {
			return fmt.Errorf("call %v has size %d after call %v had size %d", latest.Call, latest.Size, call.Call, call.Size)
		}
		if call.Start > latest.Start {
			latest = call
		}
		if call.ModifyTime == 0 {
			continue
		}
		if lastStat.ModifyTime != 0 && cmp.Compare(call.ModifyTime, lastStat.ModifyTime) != cmp.Compare(call.Size, lastStat.Size) {
			return fmt.Errorf("stat %v has size %d and mtime %d, but stat %v has size %d and mtime %d",
				call.Call, call.Size, call.ModifyTime, lastStat.Call, lastStat.Size, lastStat.ModifyTime)
		}
		lastStat = call
	}
	return nil
}
