package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// reclamationTimeout exceeds the longest delay of a message plus a few retention periods of outcomes.
const reclamationTimeout = 6 * time.Minute

// payloadSegmentKind is the second byte of the keys that count the bytes of a segment, which outlast its payloads.
const payloadSegmentKind = 's'

// checkLeaks deletes every file and ends every session. Each engine must then return to the rows of an empty filesystem.
func (s *simulation) checkLeaks() {
	if !s.scenario.ChecksLeaks {
		return
	}
	s.retryUntilSuccess("liveness", livenessTimeout, func() error { return s.clients[0].removeEntries(fs.RootInode) })
	for _, c := range s.clients {
		c.close()
	}
	s.retryUntilSuccess("reclamation", reclamationTimeout, func() error {
		for index := range s.cluster.CountNodes() {
			if err := findLeakedRow(s.cluster.GetNode(index).GetEngine()); err != nil {
				return fmt.Errorf("node%d: %w", index, err)
			}
		}
		return nil
	})
}

func (c *client) removeEntries(directory uint64) error {
	entries, err := c.listDirectory(directory, 0)
	for _, entry := range entries {
		if attributes := (fs.Attributes{Mode: entry.Type}); !attributes.IsDirectory() {
			err = c.fileSystem.Unlink(c.ctx, superuser, directory, entry.Name)
		} else if err = c.removeEntries(entry.Inode); err == nil {
			err = c.fileSystem.RemoveDirectory(c.ctx, superuser, directory, entry.Name)
		}
		if err != nil {
			break
		}
	}
	return err
}

func findLeakedRow(db *engine.Engine) (err error) {
	iterator, err := db.NewIterator(engine.Span{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if !isPermanentRow(iterator.Key()) {
			return fmt.Errorf("table %c still has the row %x", iterator.Key()[0], iterator.Key()[1:])
		}
	}
	return nil
}

func isPermanentRow(engineKey []byte) bool {
	switch engine.Table(engineKey[0]) {
	case engine.TableEngine, engine.TableNode, engine.TableReplica, engine.TableLog, engine.TableProposer:
		return true
	case engine.TableUsage:
		return true // The counters of different ranges cancel each other. checkUsage verifies their sum.
	case engine.TableDelegationLog:
		return len(engineKey) == 1 // The state of the node, and not of a log.
	case engine.TablePayload:
		return engineKey[1] == payloadSegmentKind
	case engine.TableLatest, engine.TableMark:
		group, key := engine.DecodeKey(engineKey)
		return group < wire.FirstMetadataGroup && !schema.IsSessionGroup(group) ||
			group == fs.RootInode && (bytes.Equal(key, schema.AccessKey()) || bytes.Equal(key, schema.StatKey()))
	default:
		return false
	}
}
