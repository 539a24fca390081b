package access

import (
	"cmp"
	"time"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// RenewalGracePeriod is how long after its expiry a certificate can still be renewed.
	RenewalGracePeriod = 365 * 24 * time.Hour
	// tokenRetentionPeriod is how long after its expiry a token stays listed.
	tokenRetentionPeriod = 7 * 24 * time.Hour
)

// Entry describes a token or a credential to an administrator. It holds no secret.
type Entry struct {
	ID   certificate.ID   `json:"id"`
	Role certificate.Role `json:"role"`
	// State is "valid", "expired" or "revoked".
	State string `json:"state"`
	// Name, Address and TokenID are set for a credential, as far as they are known.
	Name           string         `json:"name,omitzero"`
	Address        string         `json:"address,omitzero"`
	TokenID        certificate.ID `json:"token_id,omitzero"`
	CreationTime   time.Time      `json:"creation_time"`
	ExpiryTime     time.Time      `json:"expiry_time"`
	RevocationTime time.Time      `json:"revocation_time,omitzero"`
}

// Kind distinguishes the two kinds of records.
type Kind string

// The kinds of records.
const (
	KindToken      Kind = "token"
	KindCredential Kind = "credential"
)

func getKind(record *wire.AccessRecord) Kind {
	if len(record.SecretDigest) > 0 {
		return KindToken
	}
	return KindCredential
}

func decodeTime(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func formatTime(seconds int64) string { return certificate.FormatTime(decodeTime(seconds)) }

func buildEntry(record *wire.AccessRecord) Entry {
	entry := Entry{
		ID: certificate.ID(record.GetId()), Role: certificate.Role(record.GetRole()), State: "valid",
		Name: record.GetName(), Address: record.GetAddress(), TokenID: certificate.ID(record.GetTokenId()),
		CreationTime: decodeTime(record.GetCreationTime()), ExpiryTime: decodeTime(record.GetExpiryTime()),
	}
	if record.GetRevocationTime() != 0 {
		entry.State, entry.RevocationTime = "revoked", decodeTime(record.RevocationTime)
	} else if time.Now().After(entry.ExpiryTime) {
		entry.State = "expired"
	}
	return entry
}

func buildCredentialRecord(identity certificate.Identity) *wire.AccessRecord {
	return &wire.AccessRecord{
		Id: uint64(identity.ID), Role: string(identity.Role), Name: identity.Name,
		CreationTime: identity.IssueTime.Unix(), ExpiryTime: identity.ExpiryTime.Unix(),
	}
}

// copyRecord returns a record that the caller may change.
func copyRecord(record *wire.AccessRecord) *wire.AccessRecord { return mergeRecords(record, record) }

// mergeRecords combines two versions of a record. It is commutative, associative and idempotent.
func mergeRecords(a, b *wire.AccessRecord) *wire.AccessRecord {
	if cmp.Or(cmp.Compare(a.AddressVersion, b.AddressVersion), cmp.Compare(a.Address, b.Address)) < 0 {
		a, b = b, a
	}
	return &wire.AccessRecord{
		Id: a.Id, Role: a.Role, SecretDigest: a.SecretDigest, Name: a.Name,
		TokenId:        max(a.TokenId, b.TokenId),
		CreationTime:   min(a.CreationTime, b.CreationTime),
		ExpiryTime:     max(a.ExpiryTime, b.ExpiryTime),
		RevocationTime: max(a.RevocationTime, b.RevocationTime),
		Address:        a.Address,
		AddressVersion: a.AddressVersion,
	}
}

// isObsolete reports whether the registry can forget record. It keeps every revoked
// credential, because a node could otherwise renew its own.
func isObsolete(record *wire.AccessRecord) bool {
	expiredDuration := time.Since(decodeTime(record.ExpiryTime))
	if getKind(record) == KindToken {
		return expiredDuration > tokenRetentionPeriod
	}
	return record.RevocationTime == 0 && expiredDuration > RenewalGracePeriod
}
