package tenant

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// These gRPC methods carry JSON in a google.protobuf.StringValue.
const (
	// ChangeMethodName takes a Change, and has an empty response.
	ChangeMethodName = "/levee.Tenants/Change"
	// ListMethodName returns a list of Status. Its request is a google.protobuf.BoolValue: true waits until StoredBytes is current.
	ListMethodName = "/levee.Tenants/List"
	// LeaseOwnersMethodName returns the name of each lease's tenant, or "". Its request is an etcdserverpb.LeaseLeasesResponse.
	LeaseOwnersMethodName = "/levee.Tenants/LeaseOwners"
)

// MaxLeaseOwnerCount limits the leases in one request of LeaseOwnersMethodName.
const MaxLeaseOwnerCount = 256

// maxChangeBytes exceeds the JSON form of every valid Change.
const maxChangeBytes = 8 << 10

// ErrChangeTooLarge is the ErrInvalid of a Change above maxChangeBytes.
var ErrChangeTooLarge = fmt.Errorf("%w: the change is too large", ErrInvalid)

// Status is a tenant with its usage, as one member sees it.
type Status struct {
	Settings
	// RequestCount, RefusalCount and WatcherCount cover only that member.
	RequestCount int64 `json:"requests"`
	RefusalCount int64 `json:"refusals"`
	WatcherCount int64 `json:"watchers"`
	LeaseCount   int64 `json:"leases"`
	StoredBytes  int64 `json:"stored_bytes"`
}

// EncodeChange returns the input of DecodeChange.
func EncodeChange(change Change) ([]byte, error) { return json.Marshal(change) }

// DecodeChange returns ErrInvalid for malformed JSON and for an unknown field.
func DecodeChange(encoded []byte) (change Change, err error) {
	if len(encoded) > maxChangeBytes {
		return change, fmt.Errorf("%w: its JSON form has %d bytes, and the limit is %d", ErrChangeTooLarge, len(encoded), maxChangeBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&change); err != nil {
		return change, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return change, nil
}

// DecodeSettingsList returns the tenants of a JSON list of Settings, or ErrInvalid unless one cluster can hold them all.
func DecodeSettingsList(encoded []byte) (Set, error) {
	// The decoder discards the elements that the array cannot hold, so its memory is bounded.
	var list [maxTenantCount + 1]*Settings
	if err := json.Unmarshal(encoded, &list); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	tenants := Set{}
	for _, settings := range list {
		if settings == nil {
			break
		}
		if err := tenants.checkAddition(settings); err != nil {
			return nil, err
		}
		tenants[settings.Name] = &Tenant{Settings: *settings}
	}
	return tenants, nil
}
