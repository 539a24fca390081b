package simulation

import (
	"fmt"
	"math"
	"slices"
)

// publishedState is what a named snapshot shows of one file of snapshotWorkload. The zero value is an absent file.
type publishedState struct {
	directory uint64
	// tag is 0 for an empty file.
	tag uint64
}

// stateChange is one call, with the logical times of its start and its success. endTime is math.MaxInt until then.
type stateChange struct {
	state              publishedState
	startTime, endTime int
}

// changeLog holds the consecutive calls on one file. None follows a call that has failed.
type changeLog []*stateChange

// mayHaveState reports whether the file can have had state just after the logical time instant.
func (l changeLog) mayHaveState(state publishedState, instant int) bool {
	isPossible := state == publishedState{}
	for _, change := range l {
		if change.endTime <= instant {
			isPossible = change.state == state
		} else if change.startTime <= instant {
			isPossible = isPossible || change.state == state
		}
	}
	return isPossible
}

// snapshotModel records the calls of snapshotWorkload.
type snapshotModel struct {
	time int
	// files is indexed by the number that is the file's name.
	files []changeLog
}

func (m *snapshotModel) advanceTime() int {
	m.time++
	return m.time
}

// recordChange runs change, which gives the file with number the state.
func (m *snapshotModel) recordChange(number int, state publishedState, change func() error) error {
	record := &stateChange{state: state, startTime: m.advanceTime(), endTime: math.MaxInt}
	m.files[number] = append(m.files[number], record)
	err := change()
	if err == nil {
		record.endTime = m.advanceTime()
	}
	return err
}

// checkInstant returns an error unless all files had the states of observed at one instant in [startTime, endTime).
func (m *snapshotModel) checkInstant(observed map[int]publishedState, startTime, endTime int) error {
	var instants []int
	for instant := startTime; instant < endTime; instant++ {
		instants = append(instants, instant)
	}
	for number, changes := range m.files {
		if instants = slices.DeleteFunc(instants, func(instant int) bool { return !changes.mayHaveState(observed[number], instant) }); len(instants) == 0 {
			return fmt.Errorf("file %d has the state %+v, which it had at no instant of the creation that fits the earlier files", number, observed[number])
		}
	}
	return nil
}
