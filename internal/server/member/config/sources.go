package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"sigs.k8s.io/yaml"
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
	"discovery-discovery-token":     "discovery-token",
	"discovery-discovery-endpoints": "discovery-endpoints",
}

// sectionPrefixes holds the flag prefix of each section of etcd's file.
var sectionPrefixes = map[string]string{
	"client-transport-security": "",
	"peer-transport-security":   "peer-",
	"socket-options":            "socket-",
	"discovery-config":          "discovery-",
}

// applyFile sets the flags from an etcd configuration file.
func applyFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	useNumber := func(decoder *json.Decoder) *json.Decoder { decoder.UseNumber(); return decoder }
	if err := yaml.UnmarshalStrict(content, &settings, useNumber); err != nil {
		return err
	}
	if len(settings) == 0 {
		return errors.New("the file has no settings")
	}
	return applySettings(flags, "", settings)
}

func applySettings(flags *pflag.FlagSet, prefix string, settings map[string]any) error {
	var errs []error
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		value := settings[key]
		if sectionPrefix, isSection := sectionPrefixes[key]; isSection {
			section, isMap := value.(map[string]any)
			if !isMap && value != nil {
				errs = append(errs, fmt.Errorf("key %q must hold a mapping, not %v", key, value))
			}
			errs = append(errs, applySettings(flags, sectionPrefix, section))
			continue
		}
		name := prefix + key
		if renamed, ok := nestedKeyFlags[name]; ok {
			name = renamed
		}
		flag := flags.Lookup(name)
		text := formatSetting(value)
		if _, isNumber := value.(json.Number); isNumber && flag != nil && flag.Value.Type() == "duration" {
			text += "ns" // The unit of a number in etcd's file.
		}
		switch {
		case text == "":
		case flag == nil:
			errs = append(errs, fmt.Errorf("unknown key %q", key))
		default:
			errs = append(errs, flags.Set(name, text))
		}
	}
	return errors.Join(errs...)
}

// formatSetting returns a YAML value as it would be written in a flag.
func formatSetting(value any) string {
	switch value := value.(type) {
	case nil:
		return ""
	case []any:
		items := make([]string, len(value))
		for index, item := range value {
			items[index] = formatSetting(item)
		}
		return strings.Join(items, ",")
	default:
		return strings.TrimSpace(fmt.Sprint(value))
	}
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
		} else if flag.Name != "config-file" {
			notices = append(notices, fmt.Sprintf("--%s is ignored, because --config-file replaces etcd's flags and variables", flag.Name))
		}
	})
	return config, fileFlags, notices, err
}
