package history

import "fmt"

// SequenceWrite is one of a sequence of writes, each of which began after the previous one had succeeded.
type SequenceWrite struct {
	Call
	// IsInSnapshot reports that the snapshot has its bytes.
	IsInSnapshot bool
}

// CheckSequenceSnapshot checks that a snapshot has the state of writes at one instant of the call creation.
func CheckSequenceSnapshot(writes []SequenceWrite, creation Call) error {
	for index, write := range writes {
		switch {
		case write.IsInSnapshot && index > 0 && !writes[index-1].IsInSnapshot:
			return fmt.Errorf("snapshot %v has write %d %v, and lacks its predecessor %v", creation, index, write.Call, writes[index-1].Call)
		case write.IsInSnapshot && write.Start > creation.End:
			return fmt.Errorf("snapshot %v has the later write %d %v", creation, index, write.Call)
		case !write.IsInSnapshot && write.Err == nil && write.End < creation.Start:
			return fmt.Errorf("snapshot %v lacks the earlier write %d %v", creation, index, write.Call)
		}
	}
	return nil
}
