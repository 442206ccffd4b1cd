package daemon

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vasterline.dev/vasterline/internal/hostroute"
	"vasterline.dev/vasterline/internal/statefile"
)

// knownPrefixesFile has one prefix per line. It is in the credentials directory, because the cluster
// cannot restore the withdrawn ones.
const knownPrefixesFile = "known-prefixes"

// knownPrefixes holds every prefix that an edge's tenant has had, other than default routes.
type knownPrefixes struct {
	directory string
	// prefixes maps each to whether the file has it.
	prefixes map[netip.Prefix]bool
	// unstored are those that the last savePrefixes has failed to write.
	unstored []netip.Prefix
}

// loadKnownPrefixes returns the valid lines also with an error.
func loadKnownPrefixes(directory string) (*knownPrefixes, error) {
	known, path := &knownPrefixes{directory: directory, prefixes: map[netip.Prefix]bool{}}, filepath.Join(directory, knownPrefixesFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return known, nil
	}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if prefix, parseErr := netip.ParsePrefix(line); parseErr == nil {
			known.addPrefixes(prefix.Masked())
		} else if line != "" && err == nil {
			err = fmt.Errorf("%s:%d: expected a prefix such as 10.1.0.0/16, found %.60q", path, index+1, line)
		}
	}
	known.markStored()
	return known, err
}

func (k *knownPrefixes) addPrefixes(prefixes ...netip.Prefix) {
	for _, prefix := range prefixes {
		if !hostroute.IsDefaultRoute(prefix) && !k.prefixes[prefix] {
			k.prefixes[prefix] = false
		}
	}
}

func (k *knownPrefixes) savePrefixes() error {
	k.unstored = nil
	for prefix, isStored := range k.prefixes {
		if !isStored {
			k.unstored = append(k.unstored, prefix)
		}
	}
	if k.unstored == nil {
		return nil
	}
	var content []byte
	for _, prefix := range slices.SortedFunc(maps.Keys(k.prefixes), netip.Prefix.Compare) {
		content = append(prefix.AppendTo(content), '\n')
	}
	if err := statefile.Write(k.directory, knownPrefixesFile, content); err != nil {
		return err
	}
	k.markStored()
	return nil
}

func (k *knownPrefixes) markStored() {
	k.unstored = nil
	for prefix := range k.prefixes {
		k.prefixes[prefix] = true
	}
}
