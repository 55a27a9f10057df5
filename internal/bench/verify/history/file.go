package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const formatVersion = 1

type fileContent struct {
	FormatVersion int
	History       *History
}

// Save writes the history to path as gzipped JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(fileContent{formatVersion, h}), compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var content fileContent
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&content)
	}
	if err != nil {
		return nil, fmt.Errorf("read history %q: %w", path, err)
	}
	if content.FormatVersion != formatVersion || content.History == nil {
		return nil, fmt.Errorf("file %q is not a history of format version %d (it has version %d)", path, formatVersion, content.FormatVersion)
	}
	return content.History, nil
}
