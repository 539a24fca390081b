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
