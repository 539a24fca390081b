version: v2
inputs:
  - directory: .
    paths: [internal]
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone]
  # Decoders that do not copy bytes, for the messages that carry inline data. `make generate` renames these files.
  - local: bin/tools/protoc-gen-go-vtproto
    out: bin/generated
    opt: [paths=source_relative, features=unmarshal_unsafe]
    types: [nereid.wire.Command]
