package wal

// GetDurableEnd returns the position before which every record is durable.
func (l *Log) GetDurableEnd() Position {
	return Position(l.durableEnd.Load())
}
