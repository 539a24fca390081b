package soak

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	sharedLogInterval = 15 * time.Second
	// participantIDShift gives each participant its own write IDs and client indexes.
	participantIDShift = 16
)

// sharedLog keeps its appenders busy for about sharedLogInterval.
var sharedLog = logWorkload{maxPause: 2 * time.Second, readSlackLength: 2 * mebibyte}

// logHistory is what one participant did to a shared log.
type logHistory struct {
	Appends, Reads []sharedCall
	// WriteIDs holds the records that the participant's one reader has seen.
	WriteIDs       []uint32
	AppendedLength int64
}

// sharedCall is a call on the clock of its participant, in a form that JSON preserves.
type sharedCall struct {
	Client, Mount int
	Start, End    time.Duration
	Error         string `json:",omitempty"`
	// Value is the write ID of an append, or the record count of a read.
	Value int
}

// startSharedLogs starts, at each interval, a log to which every mount of every participant appends.
func (m *mixedRun) startSharedLogs() {
	for index := 0; time.Duration(index)*sharedLogInterval < m.Duration; index++ {
		if !sleep(m.lifetime, time.Duration(index)*sharedLogInterval-m.getTime()) {
			return
		}
		m.startRound(func() (finish func()) { return m.executeSharedLog(index) })
	}
}

// executeSharedLog publishes this participant's history. The participants take turns to check all of them.
func (m *mixedRun) executeSharedLog(index int) (finish func()) {
	l := &logRound{round: m.newRound(fmt.Sprintf("shared-log-%d", index)), logWorkload: sharedLog}
	l.lastWriteID.Store(uint32(m.ParticipantIndex) << participantIDShift)
	l.lastClientIndex.Store(int64(m.ParticipantIndex) << participantIDShift)
	l.createDirectory()
	l.retry(createLog)
	l.runClients(l.newClients(len(m.Directories)+1), len(m.Directories))

	if index%m.ParticipantCount != m.ParticipantIndex {
		l.publishHistory(getHistoryName(m.ParticipantIndex), l.exportHistory())
		return func() {}
	}
	own := history.LogHistory{Appends: l.appends.operations, Reads: l.reads.operations}
	for participantIndex := range m.ParticipantCount {
		if participantIndex != m.ParticipantIndex {
			l.importHistory(getHistoryName(participantIndex), own)
		}
	}
	m.report.addCount("appends to a shared log", len(l.appends.operations))
	return l.verifyOutcome("shared-log", outcome{verify: l.verify, sizeBytes: int(l.maxLength.Load())})
}

func getHistoryName(participantIndex int) string {
	return fmt.Sprintf("history-%d.json", participantIndex)
}

func (l *logRound) exportHistory() logHistory {
	exportCall := func(call history.Call, value int) sharedCall {
		exported := sharedCall{Client: call.Client, Mount: call.Mount, Start: call.Start, End: call.End, Value: value}
		if call.Err != nil {
			exported.Error = call.Err.Error()
		}
		return exported
	}
	exported := logHistory{AppendedLength: l.maxLength.Load()}
	for _, record := range l.appends.operations {
		exported.Appends = append(exported.Appends, exportCall(record.Call, int(record.WriteID)))
	}
	for _, read := range l.reads.operations {
		exported.Reads, exported.WriteIDs = append(exported.Reads, exportCall(read.Call, len(read.WriteIDs))), read.WriteIDs
	}
	return exported
}

func (l *logRound) mergeHistory(other logHistory, own history.LogHistory) {
	importCall := func(call sharedCall) history.Call {
		imported := history.Call{Client: call.Client, Mount: call.Mount, Start: call.Start, End: call.End}
		if call.Error != "" {
			imported.Err = errors.New(call.Error)
		}
		return imported
	}
	var remote history.LogHistory
	for _, call := range other.Appends {
		remote.Appends = append(remote.Appends, history.Append{Call: importCall(call), WriteID: uint32(call.Value)})
	}
	for _, call := range other.Reads {
		remote.Reads = append(remote.Reads, history.LogRead{Call: importCall(call), WriteIDs: other.WriteIDs[:call.Value]})
	}
	remote = history.TranslateLog(own, remote, l.run.getTime())
	l.appends.operations, l.reads.operations = append(l.appends.operations, remote.Appends...), append(l.reads.operations, remote.Reads...)
	l.maxLength.Add(other.AppendedLength)
}

func (l *logRound) publishHistory(name string, own logHistory) {
	encoded, err := json.Marshal(own)
	l.addViolation(err)
	l.retry(func(c *client) bool {
		descriptor, isOpen := c.open(name+"."+partialName, unix.O_WRONLY|unix.O_CREAT)
		if !isOpen {
			return false
		}
		defer c.close(descriptor)
		return c.try("pwrite", func() error { return c.write(descriptor, encoded, 0) })
	})
	l.changeOnce("rename", unix.ENOENT, func(c *client) error { return unix.Rename(c.getPath(name+"."+partialName), c.getPath(name)) })
}

func (l *logRound) importHistory(name string, own history.LogHistory) {
	l.waitForFile(name)
	var other logHistory
	l.retry(func(c *client) bool {
		encoded, err := os.ReadFile(c.getPath(name))
		if err == nil {
			l.addViolation(json.Unmarshal(encoded, &other))
		}
		return err == nil
	})
	l.mergeHistory(other, own)
}
