package workload

// HandoffShape gives the offsets of a Handoff, in which RewriteStart <= RewriteEnd <= FinalSize <= InitialSize.
type HandoffShape struct {
	InitialSize, RewriteStart, RewriteEnd, FinalSize int64
}

// Handoff is the result of a pipeline stage: a file that is written, rewritten in its middle and truncated.
type Handoff struct {
	Initial, Rewritten Span
	finalSize          int64
}

// NewHandoff returns the file with label, which no other file may have.
func NewHandoff(label string, shape HandoffShape) Handoff {
	return Handoff{
		Initial:   NewKeystream("initial/"+label).GetSpan(0, shape.InitialSize),
		Rewritten: NewKeystream("rewritten/"+label).GetSpan(shape.RewriteStart, shape.RewriteEnd),
		finalSize: shape.FinalSize,
	}
}

// WriteContent makes the calls that fill an empty file, with writes of the length of buffer.
func (h Handoff) WriteContent(buffer []byte, write func(data []byte, offset int64) error, truncate func(size int64) error) error {
	for _, span := range [...]Span{h.Initial, h.Rewritten} {
		if err := span.WritePieces(buffer, write); err != nil {
			return err
		}
	}
	return truncate(h.finalSize)
}

// GetSize implements File.
func (h Handoff) GetSize() int64 { return h.finalSize }

// VerifyBytes implements File.
func (h Handoff) VerifyBytes(data []byte, offset int64) error {
	endOffset := offset + int64(len(data))
	err := verifyEnd(h, endOffset)
	for _, span := range [...]Span{{0, h.Rewritten.Start, h.Initial.Content}, h.Rewritten, {h.Rewritten.End, h.finalSize, h.Initial.Content}} {
		if start, end := max(span.Start, offset), min(span.End, endOffset); err == nil && start < end {
			err = span.Content.GetSpan(0, end).VerifyBytes(data[start-offset:end-offset], start)
		}
	}
	return err
}
