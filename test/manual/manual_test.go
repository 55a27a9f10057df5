// Package manual checks the links and the length of the documentation.
package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository       = os.DirFS("../..")
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readPages returns the contents of the files that match pathPatterns, by path.
func readPages(t *testing.T, pathPatterns ...string) map[string]string {
	pages := map[string]string{}
	for _, pathPattern := range pathPatterns {
		pagePaths, err := fs.Glob(repository, pathPattern)
		require.NoError(t, err)
		require.NotEmpty(t, pagePaths, "no file matches %s", pathPattern)
		for _, pagePath := range pagePaths {
			content, err := fs.ReadFile(repository, pagePath)
			require.NoError(t, err)
			pages[pagePath] = string(content)
		}
	}
	return pages
}

// listAnchors returns the anchors that GitHub generates for the headings of content.
func listAnchors(content string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(content, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	pages := readPages(t, "*.md", "docs/*.md", "docs/*/*.md", "docs/*/*/*.md", "journal/*.md", "journal/*/*.md")
	for pagePath, content := range pages {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(content, ""), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			targetPath := pagePath
			if relativePath != "" {
				targetPath = path.Join(path.Dir(pagePath), relativePath)
			}
			_, err := fs.Stat(repository, targetPath)
			if assert.NoError(t, err, "%s links to %s", pagePath, link[1]) && anchor != "" {
				assert.Contains(t, listAnchors(pages[targetPath]), anchor, "%s links to %s", pagePath, link[1])
			}
		}
	}
}

func TestUserPagesFitTheirWordLimits(t *testing.T) {
	for pathPattern, maxWordCount := range map[string]int{"README.md": 1000, "docs/*.md": 22000} {
		wordCount := 0
		for _, content := range readPages(t, pathPattern) {
			wordCount += len(strings.Fields(content))
		}
		assert.LessOrEqual(t, wordCount, maxWordCount, "%s has too many words: move details to docs/internals", pathPattern)
	}
}
