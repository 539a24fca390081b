package wire

// GetKindName returns the field name of the body, such as "read_bytes", or "clock" if there is none.
func (r *RangeRequest) GetKindName() string {
	message := r.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("body")); field != nil {
		return string(field.Name())
	}
	return "clock"
}
