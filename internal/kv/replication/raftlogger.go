package replication

import (
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. It discards the library's narration of each
// election, which would be megabytes when a node with thousands of ranges fails.
type raftLogger struct {
	logger  *slog.Logger
	rangeID uint64
}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) {
	l.logger.Debug("Raft warning", "range_id", l.rangeID, "text", fmt.Sprint(values...))
}

func (l raftLogger) Error(values ...any) {
	l.logger.Error("Raft error", "range_id", l.rangeID, "text", fmt.Sprint(values...))
}

func (l raftLogger) Panic(values ...any) {
	panic(fmt.Sprintf("range %x: %s", l.rangeID, fmt.Sprint(values...)))
}

func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
