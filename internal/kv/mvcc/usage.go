package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// reportUsage tells the observer how the replacement of previous with value changes the accounts of a wire.CountedKey.
func (w *Writer) reportUsage(previous, value *wire.Value) {
	oldAccount, oldUsage := previous.GetCharge()
	account, difference := value.GetCharge()
	if account == oldAccount {
		difference = difference.Add(oldUsage.Negate())
	} else if oldUsage != (wire.Usage{}) {
		w.observer.ObserveUsage(oldAccount, oldUsage.Negate())
	}
	if difference != (wire.Usage{}) {
		w.observer.ObserveUsage(account, difference)
	}
}

// AddToUsageRow adds change to the row of its account in group.
func (w *Writer) AddToUsageRow(group uint64, change *wire.UsageCounter) {
	engineKey := engine.EncodeKey(engine.TableUsage, group, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, change.Project), change.UserId))
	counter := &wire.UsageCounter{Project: change.Project, UserId: change.UserId}
	if encoded, closer, err := w.source.Get(engineKey); err == nil {
		w.recordError(errors.Join(counter.UnmarshalVT(encoded), closer.Close()))
	} else if !errors.Is(err, engine.ErrNotFound) {
		w.recordError(err)
	}
	if counter.AddUsage(change.GetUsage()); counter.GetUsage() == (wire.Usage{}) {
		w.DeleteEngineRow(engineKey)
	} else {
		w.SetEngineRow(engineKey, counter)
	}
}

// SumUsageRows returns the sum of the rows of engine.TableUsage in the groups [firstGroup, lastGroup].
func (r *Reader) SumUsageRows(firstGroup, lastGroup uint64) wire.UsageTable {
	table := wire.UsageTable{}
	for _, encoded := range r.ScanEngine(engine.GetGroupSpan(engine.TableUsage, firstGroup, lastGroup)) {
		var counter wire.UsageCounter
		r.recordError(counter.UnmarshalVT(encoded))
		table.AddUsage(counter.GetAccount(), counter.GetUsage())
	}
	return table
}

// ScanCountedKeys yields the latest value of the wire.CountedKey of each group in [firstGroup, lastGroup]. It skips the other rows.
func (r *Reader) ScanCountedKeys(firstGroup, lastGroup uint64) iter.Seq2[uint64, *wire.Value] {
	return func(yield func(uint64, *wire.Value) bool) {
		countedKey := []byte(wire.CountedKey)
		start, end := engine.GetGroupSpan(engine.TableLatest, firstGroup, lastGroup)
		r.useIterator(start, end, func(iterator *engine.Iterator) {
			for isValid := iterator.First(); isValid && r.err == nil; {
				r.keyCount++
				group, key := engine.DecodeKey(iterator.Key())
				order := bytes.Compare(key, countedKey)
				if order == 0 && !yield(group, r.decodeValue(iterator.Value())) || order >= 0 && group == lastGroup {
					return
				}
				if order >= 0 {
					group++
				}
				isValid = iterator.SeekGE(engine.EncodeKey(engine.TableLatest, group, countedKey))
			}
		})
	}
}
