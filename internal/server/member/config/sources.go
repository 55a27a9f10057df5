package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const variablePrefix = "ETCD_"

// applyEnvironment sets the flags that have a non-empty ETCD_* variable. As in
// etcd, an unknown name is only a notice, because Kubernetes injects some.
func applyEnvironment(flags *pflag.FlagSet, environment []string) (notices []string, err error) {
	var errs []error
	for _, pair := range environment {
		variable, value, _ := strings.Cut(pair, "=")
		suffix, hasPrefix := strings.CutPrefix(variable, variablePrefix)
		if value = strings.TrimSpace(value); !hasPrefix || value == "" {
			continue
		}
		flag := flags.Lookup(strings.ToLower(strings.ReplaceAll(suffix, "_", "-")))
		switch {
		case flag == nil:
			notices = append(notices, fmt.Sprintf("variable %s is not a setting and is ignored", variable))
		case flag.Changed:
			errs = append(errs, fmt.Errorf("both --%s and %s are set: remove one", flag.Name, variable))
		default:
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("variable %s: %w", variable, err))
			}
		}
	}
	return notices, errors.Join(errs...)
}

// nestedKeyFlags names the flag of each nested key that is not simply the
// section's prefix followed by the key.
var nestedKeyFlags = map[string]string{
	"allowed-cn":                    "client-cert-allowed-cn",
	"allowed-hostname":              "client-cert-allowed-hostname",
	"peer-allowed-cn":               "peer-cert-allowed-cn",
	"peer-allowed-hostname":         "peer-cert-allowed-hostname",
	"discovery-keep-alive-time":     "discovery-keepalive-time",
	"discovery-keep-alive-timeout":  "discovery-keepalive-timeout",
	"discovery-username":            "discovery-user",
	"discovery-discovery-token":     "discovery-token",
	"discovery-discovery-endpoints": "discovery-endpoints",
}

// sectionPrefixes holds the flag prefix of each section of etcd's file.
var sectionPrefixes = map[string]string{
	"client-transport-security": "",
	"peer-transport-security":   "peer-",
	"socket-options":            "socket-",
	"discovery-config":          "discovery-",
	"discovery-client":          "discovery-",
	"discovery-secure":          "discovery-",
	"discovery-auth":            "discovery-",
}

// applyFile sets the flags from an etcd configuration file.
func applyFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var settings map[string]yaml.Node
	for {
		var document map[string]yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && settings == nil:
			return errors.New("the file has no settings")
		case errors.Is(err, io.EOF):
			return applySettings(flags, fileValues{}, "", settings)
		case err != nil:
			return err
		case len(document) > 0 && settings != nil:
			return errors.New("the file has several YAML documents: remove the line `---` between them")
		case len(document) > 0:
			settings = document
		}
	}
}

// fileValues holds the value that a file has given to each flag. A flag can have several keys, such as one inside a section and one outside.
type fileValues map[*pflag.Flag]fileValue

type fileValue struct {
	text       string
	lineNumber int
}

func applySettings(flags *pflag.FlagSet, values fileValues, prefix string, settings map[string]yaml.Node) error {
	var errs []error
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if err := applySetting(flags, values, prefix+key, new(settings[key])); err != nil {
			errs = append(errs, fmt.Errorf("line %d: key %q: %w", settings[key].Line, key, err))
		}
	}
	return errors.Join(errs...)
}

func applySetting(flags *pflag.FlagSet, values fileValues, name string, node *yaml.Node) error {
	if prefix, isSection := sectionPrefixes[name]; isSection {
		var section map[string]yaml.Node
		if err := node.Decode(&section); err != nil {
			return err
		}
		return applySettings(flags, values, prefix, section)
	}
	flag, flagType := flags.Lookup(cmp.Or(nestedKeyFlags[name], name)), "string"
	if flag != nil {
		flagType = flag.Value.Type()
	}
	if flagType == "list" && hasOnlyEmptyItems(node) {
		return errors.New("every item of the list is empty: give a value, or write []")
	}
	// A file that was serialized from etcd's configuration has these sets as mappings.
	var set map[string]struct{}
	if (name == "cors" || name == "host-whitelist") && node.ShortTag() == "!!map" && node.Decode(&set) == nil {
		return flags.Set(name, strings.Join(slices.Sorted(maps.Keys(set)), ","))
	}
	// etcd's file has a mapping for some of these, such as feature-gates.
	if flag != nil && node.ShortTag() == "!!map" && slices.Contains(strings.Fields(ignoredFlags), flag.Name) {
		return flags.Set(flag.Name, "")
	}
	// A template can write a retention of 1000000 revisions as 1e+06.
	text, err := formatSetting(node, flagType == "list" || flagType == "string" && name != "auto-compaction-retention")
	if err != nil || text == "" {
		return err
	} else if flag == nil {
		return fmt.Errorf("unknown key %q", name)
	}
	if other, isSet := values[flag]; isSet && other.text != text {
		return fmt.Errorf("the value %q conflicts with %q in line %d, which also sets --%s: remove one", text, other.text, other.lineNumber, flag.Name)
	}
	values[flag] = fileValue{text, node.Line}
	// An item of a YAML list can contain a comma, as a common name does.
	var items StringList
	if list, isList := flag.Value.(*StringList); isList && node.Decode(&items) == nil {
		*list = slices.DeleteFunc(items, func(item string) bool { return item == "" })
		return nil
	}
	// In etcd's file a number has this unit. For Levee's own flags, 30 is more likely meant as seconds, and is refused.
	if _, isOwn := flag.Annotations[leveeAnnotation]; flagType == "duration" && node.ShortTag() != "!!str" && !isOwn {
		text += "ns"
	}
	return flags.Set(flag.Name, text)
}

// hasOnlyEmptyItems recognizes the result of a template with an unset variable. As an empty list, it would lift a restriction.
func hasOnlyEmptyItems(node *yaml.Node) bool {
	var items []*string
	return node.Decode(&items) == nil && len(items) > 0 &&
		!slices.ContainsFunc(items, func(item *string) bool { return item != nil && strings.TrimSpace(*item) != "" })
}

// formatSetting returns a YAML value as it would be written in a flag. With keepsSpelling, 01 and no stay text.
func formatSetting(node *yaml.Node, keepsSpelling bool) (text string, err error) {
	var (
		items   []string
		integer int64
		number  float64
		isTrue  bool
	)
	switch {
	case node.ShortTag() == "!!null":
	case node.Decode(&items) == nil:
		text = strings.Join(items, ",")
	case !keepsSpelling && node.ShortTag() == "!!int" && node.Decode(&integer) == nil:
		text = strconv.FormatInt(integer, 10)
	case !keepsSpelling && node.Decode(&number) == nil:
		text = strconv.FormatFloat(number, 'f', -1, 64)
	case !keepsSpelling && node.Decode(&isTrue) == nil:
		text = strconv.FormatBool(isTrue)
	default:
		err = node.Decode(&text)
	}
	return strings.TrimSpace(text), err
}

// loadFile returns the settings of the file that flags names. As in etcd, the
// file replaces etcd's flags and variables. Levee's own flags still apply, and so does
// --force-new-cluster, which is meant for one start and does not belong in a file.
func loadFile(flags *pflag.FlagSet, path string) (config *Config, fileFlags *pflag.FlagSet, notices []string, err error) {
	fileFlags = pflag.NewFlagSet(path, pflag.ContinueOnError)
	config = Bind(fileFlags)
	if err := applyFile(fileFlags, path); err != nil {
		return nil, nil, nil, fmt.Errorf("--config-file %s: %w", path, err)
	}
	flags.Visit(func(flag *pflag.Flag) {
		if _, isOwn := flag.Annotations[leveeAnnotation]; isOwn || flag.Name == "force-new-cluster" {
			if size, isSize := flag.Value.(*ByteSize); isSize {
				// The text of a size is rounded.
				*fileFlags.Lookup(flag.Name).Value.(*ByteSize) = *size
				return
			}
			err = errors.Join(err, fileFlags.Set(flag.Name, flag.Value.String()))
		} else if inFile := fileFlags.Lookup(flag.Name); isAccessFlag(flag.Name) && inFile.Value.String() != flag.Value.String() &&
			(!inFile.Changed || inFile.Value.String() == inFile.DefValue) {
			err = errors.Join(err, fmt.Errorf("--%s restricts access, and would be ignored beside --config-file: move it into %s, or remove it", flag.Name, path))
		} else if flag.Name != "config-file" {
			notices = append(notices, fmt.Sprintf("--%s is ignored, because --config-file replaces etcd's flags and variables", flag.Name))
		}
	})
	return config, fileFlags, notices, err
}

// isAccessFlag reports whether a member would admit more callers without the flag of etcd that has this name.
func isAccessFlag(name string) bool {
	return slices.Contains([]string{
		"trusted-ca-file", "client-cert-auth", "client-crl-file", "crl-file", "client-cert-allowed-cn", "client-cert-allowed-hostname", "cert-allowed-cn", "cert-allowed-hostname",
		"cert-file", "key-file", "auto-tls", "cipher-suites", "tls-min-version", "host-whitelist", "enable-grpc-gateway",
	}, strings.TrimPrefix(name, "peer-"))
}
