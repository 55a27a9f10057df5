package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// splitList splits at commas, and drops the spaces and empty items that people leave in lists.
func splitList(text string) (items []string) {
	for item := range strings.SplitSeq(text, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// StringList is a flag value of comma-separated items.
type StringList []string

// Set implements pflag.Value.
func (l *StringList) Set(text string) error { *l = splitList(text); return nil }
func (l *StringList) String() string        { return strings.Join(*l, ",") }

// Type implements pflag.Value.
func (l *StringList) Type() string { return "list" }

// URLList is a flag value of comma-separated http, https, unix and unixs URLs.
type URLList types.URLs

// Set implements pflag.Value.
func (l *URLList) Set(text string) error {
	*l = nil
	for _, item := range splitList(text) {
		if scheme, _, _ := strings.Cut(item, ":/"); !slices.Contains([]string{"http", "https", "unix", "unixs"}, strings.ToLower(scheme)) {
			return fmt.Errorf("URL %q must start with http://, https://, unix:// or unixs://", item)
		}
		urls, err := types.NewURLs([]string{strings.TrimSuffix(item, "/")})
		if err != nil {
			return err
		}
		*l = append(*l, urls...)
	}
	(*types.URLs)(l).Sort()
	*l = slices.Compact(*l)
	return nil
}

func (l *URLList) String() string { return types.URLs(*l).String() }

// Type implements pflag.Value.
func (l *URLList) Type() string { return "urls" }

// GetStrings returns the URLs in sorted order.
func (l URLList) GetStrings() []string { return types.URLs(l).StringSlice() }

// InitialCluster is a flag value that maps each member's name to its sorted peer URLs.
type InitialCluster map[string][]string

// Set implements pflag.Value.
func (c *InitialCluster) Set(text string) error {
	*c = InitialCluster{}
	for _, item := range splitList(text) {
		name, address, _ := strings.Cut(item, "=")
		if name = strings.TrimSpace(name); name == "" || strings.TrimSpace(address) == "" {
			return fmt.Errorf("item %q must have the form NAME=PEER_URL", item)
		}
		var urls URLList
		if err := urls.Set(strings.Join(append((*c)[name], address), ",")); err != nil {
			return err
		}
		(*c)[name] = urls.GetStrings()
	}
	return nil
}

func (c *InitialCluster) String() string {
	urlsByName := types.URLsMap{}
	for name, urls := range *c {
		urlsByName[name] = types.MustNewURLs(urls)
	}
	return urlsByName.String()
}

// Type implements pflag.Value.
func (c *InitialCluster) Type() string { return "members" }

// ByteSize is a flag value such as 1572864, 512MiB, 2Gi or 2GB. GB is 10^9 bytes.
type ByteSize int64

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	if strings.Contains(text, ",") {
		return errors.New("a comma in a size is ambiguous: write 1.5GiB or 1536MiB")
	}
	sizeBytes, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || sizeBytes > math.MaxInt64 {
		return errors.New("expected a size such as 512MiB or 2GiB")
	} else if sizeBytes == 0 && strings.ContainsAny(text, "123456789") {
		return errors.New("the size is below one byte, and 0 has a meaning of its own: add a unit, as in 0.5GiB")
	}
	*s = ByteSize(sizeBytes)
	return nil
}

func (s *ByteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

// Type implements pflag.Value.
func (s *ByteSize) Type() string { return "size" }

// quotaValue is a ByteSize that also accepts a negative number, which turns etcd's quota off.
type quotaValue struct{ *ByteSize }

// Set implements pflag.Value.
func (q quotaValue) Set(text string) error {
	if number, err := strconv.ParseInt(text, 10, 64); err == nil && number < 0 {
		text = "0"
	}
	return q.ByteSize.Set(text)
}

// LogLevel is a flag value with etcd's level names.
type LogLevel slog.Level

// Set implements pflag.Value.
func (l *LogLevel) Set(text string) error {
	if text == "dpanic" || text == "panic" || text == "fatal" {
		text = "error"
	}
	return (*slog.Level)(l).UnmarshalText([]byte(cmp.Or(text, "info")))
}

func (l *LogLevel) String() string { return strings.ToLower(slog.Level(*l).String()) }

// Type implements pflag.Value.
func (l *LogLevel) Type() string { return "level" }
