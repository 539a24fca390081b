package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestIntentsOfCrashedWriterAreDeleted(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		expected := f.writeRandom(0, mebibyte)
		store, client := f.startClient()
		transaction := store.Begin(f.inode)
		defer transaction.Abort()
		require.NoError(t, transaction.WriteAt(f.ctx, f.generateBytes(5*mebibyte), 0))
		f.cluster.WaitUntil("the pieces are staged", func() bool { return len(f.listIntents()) == 6 })
		client.Crash()
		f.waitUntilIdle()
		f.requireContent(expected)
		require.Equal(t, len(expected), f.countStoredBytes())
	})
}

func TestUnresolvedIntentsOutliveTheOutcome(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarksExcept(schema.CommitRecordPrefix()))
		expected := f.writeRandom(0, 3*mebibyte)
		// A release that precedes the resolution must not make an intent look like a duplicate.
		copy(expected[100:], f.writeRandom(100, 100))
		time.Sleep(4 * wire.OutcomeRetention)
		require.Len(t, f.listMarks(), 4)
		f.requireContent(expected)
	})
}

func TestStaleScanDeletesNoResolvedIntent(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, 3*mebibyte)
		staleRows := f.listMarks()
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		f.startMaintenance(replayRows(staleRows))
		time.Sleep(time.Minute)
		f.requireContent(expected)
	})
}

func TestLateDuplicateOfLiveIntentChangesNothing(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const maxDelay = 3 * time.Second
		f.startMaintenance(f.scanMarks)
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DuplicateProbability: 1, MaxDelay: maxDelay})
		expected := f.writeRandom(0, 3*mebibyte)
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		time.Sleep(2 * maxDelay)
		f.waitUntilIdle()
		require.Equal(t, len(expected), f.countStoredBytes())
		f.requireContent(expected)
	})
}

func TestLateDuplicateOfFreedIntentIsDeleted(t *testing.T) {
	for name, resolvesFirst := range map[string]bool{"resolve first": true, "settle first": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				f.startMaintenance(f.scanMarksExcept(schema.CommitRecordPrefix()))
				data := buffer.Allocate(mebibyte)
				copy(data.Bytes(), f.writeRandom(0, mebibyte))
				intent := f.listIntents()[0]
				f.commit(content.BuildTruncate(f.inode, 0)...)
				f.cluster.WaitUntil("the intent is freed", func() bool { return len(f.listIntents()) == 0 })

				duplicate := kvclient.Put(intent.Group, intent.Key, &wire.Value{Data: intent.Value.Data}).WithGuards(kvclient.IsAbsent()).WithMark()
				require.NoError(t, f.store.GetChunkClient().CommitPayload(f.ctx, duplicate, data))
				require.Len(t, f.listIntents(), 1)
				if resolvesFirst {
					f.startMaintenance(f.scanMarks)
				}
				f.cluster.WaitUntil("the duplicate is deleted", func() bool { return len(f.listIntents()) == 0 })
			})
		})
	}
}

func TestIntentIsRetainedAfterItsLastRelease(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		f.writeRandom(0, mebibyte)
		f.commit(content.BuildPunch(f.inode, 0, 1000)...)
		time.Sleep(content.RetentionTime - time.Second)
		f.commit(content.BuildPunch(f.inode, 1000, mebibyte)...)
		time.Sleep(content.RetentionTime - time.Millisecond)
		require.Len(t, f.listIntents(), 1)
		f.waitUntilIdle()
		require.Empty(t, f.listIntents())
	})
}

func TestCompactionTurnsStreamIntoFullPieces(t *testing.T) {
	for name, writeLength := range map[string]int{"16 KiB writes": 16 * kibibyte, "1000-byte writes": 1000} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				f.startMaintenance(f.scanMarks)
				var expected []byte
				for len(expected) < 4*mebibyte+100*kibibyte {
					expected = append(expected, f.writeRandom(len(expected), writeLength)...)
					time.Sleep(time.Duration(writeLength) * time.Second / (20 * mebibyte))
				}
				headerBefore, _ := f.readExtentMap()
				f.waitUntilIdle()

				header, extents := f.readExtentMap()
				require.EqualValues(t, 4*mebibyte, extents[0].Length)
				require.Len(t, f.listIntents(), 4)
				require.Equal(t, headerBefore.GetField(schema.StatFieldModifyTime), header.GetField(schema.StatFieldModifyTime))
				f.requireContent(expected)
			})
		})
	}
}

func TestCompactionJoinsTinyExtentsInline(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		var expected []byte
		for range content.CompactionCount + 1 {
			expected = append(expected, f.writeRandom(len(expected), 10)...)
		}
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		_, extents := f.readExtentMap()
		require.Len(t, extents, 1)
		require.Empty(t, f.listIntents())
		f.requireContent(expected)
	})
}

func TestBacklogBoundsInlineBytes(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		var expected []byte
		for len(expected) < content.BacklogBytes+mebibyte {
			expected = append(expected, f.writeRandom(len(expected), content.MaxInlineLength)...)
		}
		header, _ := f.readExtentMap()
		require.EqualValues(t, content.BacklogBytes+content.MaxInlineLength, header.GetField(wire.ExtentFieldInlineBytes))
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		header, _ = f.readExtentMap()
		require.LessOrEqual(t, header.GetField(wire.ExtentFieldInlineBytes), int64(content.CompactionBytes))
		f.requireContent(expected)
	})
}

func TestOverwritesLeaveBoundedFragmentationAndWaste(t *testing.T) {
	const fileSize = 3 * mebibyte
	for name, testCase := range map[string]struct {
		writeCount, writeLength int
		chooseOffset            func(f *fixture, writeIndex int) int
	}{
		"random small writes":  {1500, 4 * kibibyte, func(f *fixture, _ int) int { return f.random.IntN(fileSize - 4*kibibyte) }},
		"shifted large writes": {120, content.MaxInlineLength + 1, func(_ *fixture, writeIndex int) int { return writeIndex * 3 }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				f.startMaintenance(f.scanMarks)
				expected := f.writeRandom(0, fileSize)
				for writeIndex := range testCase.writeCount {
					offset := testCase.chooseOffset(f, writeIndex)
					copy(expected[offset:], f.writeRandom(offset, testCase.writeLength))
					time.Sleep(5 * time.Millisecond)
				}
				f.waitUntilIdle()
				header, extents := f.readExtentMap()
				// Each extent that is still inline may have split another.
				require.LessOrEqual(t, len(extents), fileSize/content.PieceSize*(maintenance.MaxFragmentCount+1)+2*int(header.GetField(wire.ExtentFieldInlineCount)))
				require.LessOrEqual(t, f.countStoredBytes(), 2*fileSize)
				f.requireContent(expected)
				f.requireCompleteReclamation()
			})
		})
	}
}
