package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// keptSnapshotCount is the number of snapshots above which the workload deletes one.
const keptSnapshotCount = 3

// snapshotWorkload creates, reads and deletes named snapshots, while it writes, moves and unlinks files.
// Each snapshot must show the state of one instant of its creation, and keep showing it.
type snapshotWorkload struct {
	*simulation
	model       snapshotModel
	directories []uint64
	lastTag     uint64
	// snapshots holds the names whose deletion has not begun.
	snapshots  []*observedSnapshot
	isCreating bool
	// schedule is nil unless the cluster also creates snapshots by itself.
	schedule *scheduleObserver
}

type observedSnapshot struct {
	name string
	// endTime is 0 until the snapshot is known to exist.
	startTime, endTime int
	// states is nil until the first read.
	states     map[int]publishedState
	isDeleting bool
}

func newSnapshotWorkload(s *simulation, creator *client) *snapshotWorkload {
	w := &snapshotWorkload{simulation: s}
	for index := range 3 {
		w.directories = append(w.directories, s.createInode(creator, fmt.Sprint("published", index), superuser, true))
	}
	if drawBool(scheduleProbability) {
		w.schedule = startSchedule(s, creator)
	}
	return w
}

func (w *snapshotWorkload) runStep(c *client) {
	var err error
	switch choice := rand.IntN(8); {
	case choice == 0 && len(w.snapshots) > keptSnapshotCount:
		err = w.deleteSnapshot(c, drawElement(w.snapshots[:keptSnapshotCount]...))
	case choice <= 1 && !w.isCreating && len(w.snapshots) <= keptSnapshotCount:
		err = w.createSnapshot(c)
	case choice == 2 && len(w.snapshots) > 0:
		err = w.verifySnapshot(c, drawElement(w.snapshots...))
	case choice == 3 && w.schedule != nil:
		err = w.schedule.checkCatalog(c)
	default:
		w.checkError(c, "publish a file", w.publishAndUnlink(c))
	}
	// Full disks and nodes that are down can leave less than namedsnapshot.MinAvailablePercent.
	isRefused := errors.Is(err, namedsnapshot.ErrCreationFailed) &&
		(slices.Contains(w.scenario.Faults, "decommission") || w.scenario.permitsErrors() && strings.Contains(err.Error(), "space is available"))
	if !isRefused {
		w.checkError(c, "a call on a snapshot", err)
	}
}

func (w *snapshotWorkload) publishAndUnlink(c *client) (err error) {
	defer c.explainStaleFile(c.expiryCount, &err)
	number, state := len(w.model.files), publishedState{directory: drawElement(w.directories...)}
	name := strconv.Itoa(number)
	w.model.files = append(w.model.files, nil)
	var inode uint64
	if err := w.model.recordChange(number, state, func() error {
		attributes, err := c.makeInode(superuser, state.directory, name, false)
		if err == nil {
			inode = attributes.Inode
		}
		return err
	}); err != nil {
		return err
	}
	if state.tag, err = w.overwriteFile(c, number, inode, state); err != nil {
		return err
	}
	oldDirectory := state.directory
	state.directory = drawElement(w.directories...)
	if err := w.model.recordChange(number, state, func() error {
		_, err := c.fileSystem.Rename(c.ctx, superuser, oldDirectory, name, state.directory, name, 0)
		return err
	}); err != nil {
		return err
	}
	clock.Sleep(c.ctx, drawDuration(time.Second))
	return w.model.recordChange(number, publishedState{}, func() error { return c.fileSystem.Unlink(c.ctx, superuser, state.directory, name) })
}

// overwriteFile makes a few staged writes, or enough small ones for a delegation, and returns the last tag.
func (w *snapshotWorkload) overwriteFile(c *client, number int, inode uint64, state publishedState) (tag uint64, err error) {
	file, _, err := c.fileSystem.OpenFile(c.ctx, superuser, inode, syscall.O_WRONLY)
	if err != nil {
		return 0, err
	}
	defer file.Close(c.ctx)
	writeCount, length := 12, 64
	if drawBool(0.4) {
		writeCount, length = 2, 136<<10
	}
	for ; writeCount > 0 && err == nil; writeCount-- {
		w.lastTag++
		state.tag = w.lastTag
		err = w.model.recordChange(number, state, func() error {
			return file.Write(c.ctx, superuser, bytes.NewReader(encodeUnits(state.tag, 1, length)), 0, int64(length))
		})
		clock.Sleep(c.ctx, drawDuration(60*time.Millisecond))
	}
	return state.tag, err
}

func (w *snapshotWorkload) createSnapshot(c *client) error {
	snapshot := &observedSnapshot{startTime: w.model.advanceTime()}
	snapshot.name = strconv.Itoa(snapshot.startTime)
	w.snapshots, w.isCreating = append(w.snapshots, snapshot), true
	_, err := namedsnapshot.NewCatalog(c.KV).Create(c.ctx, snapshot.name)
	w.isCreating = false
	if w.recordEvent("%s created snapshot %s: %v", c.Name, snapshot.name, err); err != nil {
		return err
	}
	snapshot.endTime = w.model.advanceTime()
	if w.faultPhase.Err() == nil {
		w.snapshotCount++
	}
	return w.verifySnapshot(c, snapshot)
}

func (w *snapshotWorkload) deleteSnapshot(c *client, snapshot *observedSnapshot) error {
	snapshot.isDeleting = true
	w.snapshots = slices.DeleteFunc(w.snapshots, func(other *observedSnapshot) bool { return other == snapshot })
	catalog := namedsnapshot.NewCatalog(c.KV)
	listed, err := catalog.Get(c.ctx, snapshot.name)
	if err == nil {
		err = catalog.Delete(c.ctx, snapshot.name)
	}
	if w.recordEvent("%s deleted snapshot %s: %v", c.Name, snapshot.name, err); snapshot.endTime == 0 && errors.Is(err, namedsnapshot.ErrNotFound) {
		return nil
	}
	if err != nil || listed.Timestamp == 0 {
		return err
	}
	for _, directory := range w.directories {
		if _, err := kvclient.NewNamedSnapshotReader(c.KV, listed.Timestamp)(c.ctx, kvclient.ReadKey(directory, schema.StatKey())); err == nil {
			w.reportViolation("snapshots", "directory %#x is readable in the deleted snapshot %s", directory, snapshot.name)
		}
	}
	return nil
}

// verifySnapshot reports violations, and returns only the errors of an outage.
func (w *snapshotWorkload) verifySnapshot(c *client, snapshot *observedSnapshot) error {
	mustExist := snapshot.endTime != 0
	listed, err := namedsnapshot.NewCatalog(c.KV).Get(c.ctx, snapshot.name)
	if !listed.IsReadable() && !mustExist {
		return nil
	}
	var states map[int]publishedState
	if err == nil {
		snapshot.endTime = cmp.Or(snapshot.endTime, w.model.advanceTime())
		states, err = w.readStates(c, kvclient.NewNamedSnapshotReader(c.KV, listed.Timestamp))
	}
	switch {
	case err != nil && snapshot.isDeleting:
		return nil
	case errors.Is(err, kvclient.ErrUnavailable) || c.ctx.Err() != nil:
		return err
	case err != nil:
	case snapshot.states == nil:
		snapshot.states, err = states, w.model.checkInstant(states, snapshot.startTime, snapshot.endTime)
	case !maps.Equal(states, snapshot.states):
		err = fmt.Errorf("it has changed from %v to %v", snapshot.states, states)
	}
	if err != nil {
		w.reportViolation("snapshots", "%s read snapshot %s: %v", c.Name, snapshot.name, err)
	}
	return nil
}

func (w *snapshotWorkload) readStates(c *client, read kvclient.ReadFunc) (map[int]publishedState, error) {
	store := content.New(content.Config{KV: c.KV, CacheBytes: content.NoCache})
	defer store.Close()
	states := map[int]publishedState{}
	for _, directory := range w.directories {
		results, err := read(c.ctx, kvclient.ScanKeys(directory, schema.EntryPrefix(), wire.GetPrefixEnd(schema.EntryPrefix()), 0))
		if err != nil {
			return nil, err
		}
		for _, row := range results[0].Rows {
			number, err := strconv.Atoi(schema.ParseName(row.Key))
			if _, isDuplicate := states[number]; err != nil || isDuplicate {
				return nil, fmt.Errorf("the entry %q is unknown, or is in two directories", schema.ParseName(row.Key))
			}
			tag, err := c.readTag(store, read, uint64(row.Value.GetField(schema.EntryFieldInode)))
			if err != nil {
				return nil, fmt.Errorf("file %d: %w", number, err)
			}
			states[number] = publishedState{directory, tag}
		}
	}
	return states, nil
}

func (c *client) readTag(store *content.Store, read kvclient.ReadFunc, inode uint64) (uint64, error) {
	results, err := read(c.ctx, content.BuildExtentRead(inode, &wire.ExtentScan{EndOffset: content.MaxFileSize}))
	if err != nil {
		return 0, err
	} else if results[0].Value == nil {
		return 0, errors.New("its inode is absent")
	}
	data := make([]byte, results[0].Value.GetField(wire.ExtentFieldLength))
	if err := store.ReadExtents(c.ctx, inode, results[0].Extents, data, 0); err != nil || len(data) == 0 {
		return 0, err
	}
	tags, err := decodeUnits(data, len(data))
	if err != nil {
		return 0, err
	}
	return tags[0], nil
}

func (w *snapshotWorkload) probe(c *client) error {
	for _, snapshot := range w.snapshots {
		if err := w.verifySnapshot(c, snapshot); err != nil {
			return err
		}
	}
	return nil
}

// checkSnapshots requires that a creation succeeds again, and that the snapshots outlast the collection of their files.
// It then deletes them, the newest first, so that the older ones must take over its chunks.
func (s *simulation) checkSnapshots() {
	// collectionDuration covers the reclamation of an unlinked file, and the retention of its garbage record.
	const collectionDuration = 3 * content.RetentionTime
	w := s.snapshotWorkload
	if w == nil {
		return
	}
	c := s.clients[0]
	s.retryUntilSuccess("liveness", livenessTimeout, func() error { return w.createSnapshot(c) })
	if w.schedule != nil {
		w.schedule.checkShortage(c)
		w.schedule.stopSchedule(c)
	}
	s.checkFilesystem()
	for len(w.snapshots) > 1 && !s.t.Failed() {
		newest := w.snapshots[len(w.snapshots)-1]
		_ = w.deleteSnapshot(c, newest) // The last step repeats a failed deletion.
		time.Sleep(collectionDuration)
		s.retryUntilSuccess("liveness", livenessTimeout, func() error { return w.probe(c) })
	}
	catalog := namedsnapshot.NewCatalog(c.KV)
	s.retryUntilSuccess("liveness", livenessTimeout, func() error {
		snapshots, err := catalog.List(c.ctx)
		for _, snapshot := range snapshots {
			err = errors.Join(err, catalog.Delete(c.ctx, snapshot.Name))
		}
		return err
	})
	w.snapshots = nil
}
