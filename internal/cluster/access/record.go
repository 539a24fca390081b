package access

import (
	"cmp"
	"time"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// credentialRetentionPeriod is how long after its expiry a credential stays listed.
	credentialRetentionPeriod = 365 * 24 * time.Hour
	// tokenRetentionPeriod is how long after its expiry a token stays listed.
	tokenRetentionPeriod = 7 * 24 * time.Hour
)

// stateOutdated is the Entry.State of a usable token or credential that predates the current CA.
const stateOutdated = "outdated"

// Entry describes a token or a credential to an administrator. It holds no secret.
type Entry struct {
	ID   certificate.ID   `json:"id"`
	Role certificate.Role `json:"role"`
	// State is "valid", "outdated", "expired" or "revoked".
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

// buildEntry takes the rank of the current CA.
func buildEntry(record *wire.AccessRecord, authorityRank uint64) Entry {
	entry := Entry{
		ID: certificate.ID(record.GetId()), Role: certificate.Role(record.GetRole()), State: "valid",
		Name: record.GetName(), Address: record.GetAddress(), TokenID: certificate.ID(record.GetTokenId()),
		CreationTime: decodeTime(record.GetCreationTime()), ExpiryTime: decodeTime(record.GetExpiryTime()),
	}
	isExpired := time.Now().After(entry.ExpiryTime)
	isRenewable := !isExpired || entry.Role == certificate.RoleNode && getKind(record) == KindCredential
	switch {
	case record.GetRevocationTime() != 0:
		entry.State, entry.RevocationTime = "revoked", decodeTime(record.RevocationTime)
	case isRenewable && record.GetAuthorityRank() < authorityRank:
		entry.State = stateOutdated
	case isExpired:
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
		AuthorityRank:  max(a.AuthorityRank, b.AuthorityRank),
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
	return record.RevocationTime == 0 && expiredDuration > credentialRetentionPeriod
}
