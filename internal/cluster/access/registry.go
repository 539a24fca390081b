package access

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RegistryFileName is in the data directory. The file holds the fingerprint of
// the CA, a wire.AccessRecords, and the SHA-256 digest of both.
// RegistryFileName is in ServiceConfig.DataDirectory.
const RegistryFileName = "access"

var errRegistryCorrupt = errors.New("the checksum is incorrect")

// registry is one node's copy of the records.
type registry struct {
	path        string
	fingerprint certificate.Fingerprint

	// isComplete is set once the registry has the records of its file or of a complete peer. Until then it may lack any revocation.
	isComplete atomic.Bool

	// saveMutex precedes mutex, and guards savedDigest.
	saveMutex   sync.Mutex
	savedDigest []byte

	mutex sync.Mutex
	// A record is replaced, never changed.
	records map[uint64]*wire.AccessRecord
	// snapshot is nil after a change.
	snapshot *registryState
}

// registryState is immutable.
type registryState struct {
	// records is ordered by creation.
	records         []*wire.AccessRecord
	content, digest []byte
}

func newRegistry(dataDirectory string, authority certificate.Authority) *registry {
	return &registry{
		path:        filepath.Join(dataDirectory, RegistryFileName),
		fingerprint: authority.GetFingerprint(),
		records:     map[uint64]*wire.AccessRecord{},
	}
}

// load adds the records of the file, if it exists.
func (r *registry) load() error {
	content, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	length := len(content) - sha256.Size
	if length < len(r.fingerprint) || sha256.Sum256(content[:length]) != [sha256.Size]byte(content[length:]) {
		return fmt.Errorf("%s: %w", r.path, errRegistryCorrupt)
	}
	if fingerprint := certificate.Fingerprint(content); fingerprint != r.fingerprint {
		return fmt.Errorf("data directory %s belongs to another cluster: it has %v, and the credential %v; use an empty directory",
			filepath.Dir(r.path), fingerprint, r.fingerprint)
	}
	var saved wire.AccessRecords
	if err := saved.UnmarshalVT(content[len(r.fingerprint):length]); err != nil {
		return fmt.Errorf("decode %s: %w", r.path, err)
	}
	r.merge(saved.Records...)
	r.isComplete.Store(true)
	return nil
}

// save makes the current records durable. Concurrent calls share a write.
func (r *registry) save() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	snapshot := r.getSnapshot()
	if bytes.Equal(snapshot.digest, r.savedDigest) {
		return nil
	}
	if err := atomicfile.Replace(r.path, slices.Concat(snapshot.content, snapshot.digest), 0o600); err != nil {
		return fmt.Errorf("save the tokens and credentials: %w", err)
	}
	r.savedDigest = snapshot.digest
	return nil
}

// merge adds records in memory, and reports whether that has revoked one.
func (r *registry) merge(records ...*wire.AccessRecord) (hasRevoked bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		known := r.records[record.Id]
		if known != nil {
			record = mergeRecords(known, record)
		}
		if !isObsolete(record) && !proto.Equal(known, record) {
			hasRevoked = hasRevoked || record.RevocationTime != known.GetRevocationTime()
			r.records[record.Id], r.snapshot = record, nil
		}
	}
	return hasRevoked
}

func (r *registry) removeObsoleteRecords() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, record := range r.records {
		if isObsolete(record) {
			delete(r.records, id)
			r.snapshot = nil
		}
	}
}

// findRecord returns nil unless id names a record of kind.
func (r *registry) findRecord(kind Kind, id certificate.ID) *wire.AccessRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.records[uint64(id)]; record != nil && getKind(record) == kind {
		return record
	}
	return nil
}

func (r *registry) getSnapshot() *registryState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.snapshot == nil {
		records := slices.SortedFunc(maps.Values(r.records), func(a, b *wire.AccessRecord) int {
			return cmp.Or(cmp.Compare(a.CreationTime, b.CreationTime), cmp.Compare(a.Id, b.Id))
		})
		encoded, _ := (&wire.AccessRecords{Records: records}).MarshalVT() // generated marshaling cannot fail
		content := slices.Concat(r.fingerprint[:], encoded)
		digest := sha256.Sum256(content)
		r.snapshot = &registryState{records: records, content: content, digest: digest[:]}
	}
	return r.snapshot
}

// listNodeAddresses returns the distinct addresses of the node credentials that are not revoked.
func (r *registry) listNodeAddresses() []string {
	var addresses []string
	for _, record := range r.getSnapshot().records {
		if record.Address != "" && record.RevocationTime == 0 {
			addresses = append(addresses, record.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
