package delegation

import (
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// openLog is a log that this client has opened, and keeps alive until it closes writer.
type openLog struct {
	descriptor *wire.LogDescriptor
	writer     *logclient.Writer
}

// openLog returns a new log for writes of about writeLength bytes to inode, or nil. It waits for slow nodes, and gives up in an outage.
func (m *Manager) openLog(inode uint64, writeLength int64) *openLog {
	ctx, cancel := m.cancelInOutage(m.lifetime, func() time.Time { return time.Time{} })
	defer cancel()
	openDescriptor := m.logClient.OpenLog
	if writeLength <= logclient.MaxShortRecordBytes {
		openDescriptor = m.logClient.OpenLogForShortRecords
	}
	var descriptor *wire.LogDescriptor
	id, err := m.kv.NewRequestID(ctx)
	if err == nil {
		descriptor, err = openDescriptor(ctx, inode, id)
	}
	if err != nil {
		m.counters.missingLogs.Add(1)
		return nil
	}
	log := &openLog{descriptor, m.logClient.NewWriter(descriptor)}
	log.writer.StartKeepalives()
	return log
}

// closeLog deletes log in the background. Its delegation has ended, or was never asked for.
func (m *Manager) closeLog(log *openLog) {
	log.writer.Close()
	m.tasks.StartTask(func() { _ = m.logClient.CloseLog(m.lifetime, log.descriptor) }) // Its nodes close a log that stays idle.
}

// abandonLog is closeLog for a log whose delegation may have been granted, and has no records.
func (m *Manager) abandonLog(log *openLog) {
	log.writer.Close()
	m.tasks.StartTask(func() {
		if _, err := m.kv.Settle(m.lifetime, log.descriptor.AnchorGroup, log.descriptor.DelegationId, false); err == nil {
			m.closeLog(log)
		}
	})
}

// checkGrant reports whether the commit that asked for the delegation of log has got it, and otherwise abandons log.
// result is nil if the commit has failed.
func (m *Manager) checkGrant(log *openLog, result *content.Result) bool {
	if result != nil && result.Outcome.IsDelegated {
		return true
	}
	if result != nil {
		m.counters.refusals[result.Outcome.GrantRefusal].Add(1)
	}
	m.abandonLog(log)
	return false
}

func buildGrant(log *wire.LogDescriptor, lockSessionID uint64) *wire.Delegation {
	requirements := []*wire.Operation{
		kvclient.Check(log.AnchorGroup, schema.AccessKey(),
			kvclient.FieldEquals(schema.AccessFieldPrivilegeBits, 0), kvclient.FieldAtMost(schema.AccessFieldPermissions, syscall.S_ISGID-1)),
		kvclient.Check(log.AnchorGroup, schema.CapabilityKey(), kvclient.IsAbsent()),
	}
	if lockSessionID != 0 {
		requirements = append(requirements, kvclient.Check(log.AnchorGroup, schema.PinKey(lockSessionID), kvclient.Exists()))
	}
	return &wire.Delegation{
		Log: log, HeaderKey: schema.StatKey(), Requirements: requirements,
		TimestampFieldIndexes: []uint32{schema.StatFieldModifyTime, schema.StatFieldChangeTime},
	}
}

func buildGrantOperation(grant *wire.Delegation) *wire.Operation {
	return &wire.Operation{Group: grant.GetGroup(), Key: grant.HeaderKey, Mutation: &wire.Operation_Delegate{Delegate: grant}}
}
