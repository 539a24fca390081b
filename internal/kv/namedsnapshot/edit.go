package namedsnapshot

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// MaxCount bounds the snapshots, because each range rewrites its list with every batch of commands.
	MaxCount = 64
	// MinAvailablePercent is the available part of the space below which no snapshot is created.
	MinAvailablePercent = 10
	maxNameBytes        = 255
)

var (
	// ErrExists reports a name that another snapshot has.
	ErrExists = errors.New("snapshot exists")
	// ErrNotFound reports a name that no snapshot has.
	ErrNotFound = errors.New("snapshot does not exist")
	// ErrInvalidName reports a name that is not one printable path component.
	ErrInvalidName = errors.New("invalid snapshot name")
	// ErrLimit reports a snapshot or a schedule beyond MaxCount.
	ErrLimit = errors.New("too many snapshots")
	// ErrCreationFailed reports a creation that has ended without a snapshot.
	ErrCreationFailed = errors.New("snapshot was not created")
)

func validateName(name string) error {
	isComponent := name != "" && name != "." && name != ".." && len(name) <= maxNameBytes && !strings.Contains(name, "/")
	if !isComponent || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%w %q: expected 1 to %d bytes of UTF-8 without '/' or control characters, other than '.' and '..'", ErrInvalidName, name, maxNameBytes)
	}
	return nil
}

// AddRequest appends a CREATING snapshot to catalog, which has version. It replaces a FAILED one with that name.
func AddRequest(catalog *wire.SnapshotCatalog, version int64, name string, period wire.NamedSnapshot_Period) (*wire.NamedSnapshot, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	isFailed := func(snapshot *wire.NamedSnapshot) bool { return snapshot.State == wire.NamedSnapshot_FAILED }
	replaced := catalog.FindSnapshot(name)
	if replaced != nil && !isFailed(replaced) {
		return nil, fmt.Errorf("%w: %q is %s", ErrExists, name, strings.ToLower(replaced.State.String()))
	}
	if replaced == nil && len(catalog.Snapshots) >= MaxCount {
		index := slices.IndexFunc(catalog.Snapshots, isFailed)
		if index < 0 {
			return nil, fmt.Errorf("%w: the limit is %d, so delete one first", ErrLimit, MaxCount)
		}
		replaced = catalog.Snapshots[index]
	}
	request := &wire.NamedSnapshot{Name: name, Period: period, RequestId: version + 1}
	catalog.Snapshots = append(slices.DeleteFunc(catalog.Snapshots, func(snapshot *wire.NamedSnapshot) bool { return snapshot == replaced }), request)
	return request, nil
}

// FindRequest returns the current element of catalog for request, or nil.
func FindRequest(catalog *wire.SnapshotCatalog, request *wire.NamedSnapshot) *wire.NamedSnapshot {
	if snapshot := catalog.FindSnapshot(request.Name); snapshot.GetRequestId() == request.RequestId {
		return snapshot
	}
	return nil
}

// validateSchedule leaves room for a new snapshot, which precedes the deletion of the oldest.
func validateSchedule(schedule *wire.SnapshotSchedule) error {
	if count := uint64(schedule.GetHourlyCount()) + uint64(schedule.GetDailyCount()) + uint64(schedule.GetWeeklyCount()); count >= MaxCount {
		return fmt.Errorf("%w: the schedule keeps %d, and the limit is %d", ErrLimit, count, MaxCount-1)
	}
	return nil
}
