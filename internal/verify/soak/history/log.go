package history

import (
	"fmt"
	"slices"
)

// Append is one O_APPEND write of a record.
type Append struct {
	Call
	WriteID uint32
}

// LogRead is a successful read that reached the end of a log. WriteIDs has
// every record that the reader has seen, in this call and in earlier ones.
type LogRead struct {
	Call
	WriteIDs []uint32
}

// CheckLog checks that the appends and the reads of an initially empty log are
// linearizable, and that the records of each client are in its order even if their appends failed.
func CheckLog(appends []Append, reads []LogRead) error {
	var log []uint32
	for _, read := range reads {
		if len(read.WriteIDs) > len(log) {
			log = read.WriteIDs
		}
	}
	ordered, err := orderAppends(appends, log)
	if err != nil {
		return err
	}
	positions := make(map[uint32]int, len(log))
	for position, writeID := range log {
		positions[writeID] = position
	}
	for _, read := range reads {
		if !slices.Equal(read.WriteIDs, log[:len(read.WriteIDs)]) {
			return fmt.Errorf("read %v returned %v, which is not a prefix of %v", read.Call, read.WriteIDs, log)
		}
		for _, earlier := range reads {
			if earlier.End < read.Start && len(earlier.WriteIDs) > len(read.WriteIDs) {
				return fmt.Errorf("read %v returned %d records after read %v returned %d", read.Call, len(read.WriteIDs), earlier.Call, len(earlier.WriteIDs))
			}
		}
		for _, record := range ordered[:len(read.WriteIDs)] {
			if record.Start > read.End {
				return fmt.Errorf("read %v returned record %d before its append %v", read.Call, record.WriteID, record.Call)
			}
		}
		for _, record := range appends {
			if record.Err != nil || record.End >= read.Start {
				continue
			}
			if position, isPresent := positions[record.WriteID]; !isPresent || position >= len(read.WriteIDs) {
				return fmt.Errorf("read %v lacks record %d of the acknowledged append %v", read.Call, record.WriteID, record.Call)
			}
		}
	}
	return nil
}

// orderAppends returns the append of each record of log, and checks their order.
func orderAppends(appends []Append, log []uint32) ([]Append, error) {
	appendsByID := make(map[uint32]Append, len(appends))
	for _, record := range appends {
		appendsByID[record.WriteID] = record
	}
	var ordered []Append
	// latest is the append so far that started last.
	var latest Append
	previousByClient := map[int]Append{}
	isOrdered := map[uint32]bool{}
	for _, writeID := range log {
		record, wasAppended := appendsByID[writeID]
		if !wasAppended {
			return nil, fmt.Errorf("record %d was never appended", writeID)
		}
		if isOrdered[writeID] {
			return nil, fmt.Errorf("record %d of append %v occurs twice in %v", writeID, record.Call, log)
		}
		// The calls of one client do not overlap, so their starts order them even if their intervals were widened.
		previous, hasPrevious := previousByClient[record.Client]
		isMisordered := hasPrevious && record.Start < previous.Start
		if len(ordered) > 0 && record.Err == nil && record.End < latest.Start {
			previous, isMisordered = latest, true
		}
		if isMisordered {
			return nil, fmt.Errorf("record %d of append %v follows record %d of the later append %v", writeID, record.Call, previous.WriteID, previous.Call)
		}
		if len(ordered) == 0 || record.Start > latest.Start {
			latest = record
		}
		ordered, previousByClient[record.Client], isOrdered[writeID] = append(ordered, record), record, true
	}
	return ordered, nil
}
