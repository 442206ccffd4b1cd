package yamlfile

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// This file covers valid YAML that is easily read as something that its author did not mean.

// leadingZero matches numbers that YAML 1.1 reads as octal and YAML 1.2 as decimal.
var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

var lineBreak = regexp.MustCompile("\r\n|[\r\n\u0085\u2028\u2029]")

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// acceptsNull reports whether a blank value can only mean "no entries". For other types the library
// would silently keep the default.
func acceptsNull(target reflect.Type) bool {
	kind := target.Kind()
	return (kind == reflect.Slice || kind == reflect.Map || kind == reflect.Struct || kind == reflect.Interface) && !hasUnmarshaler(target)
}

// rejectLocalTags finds an attempt at negation: the library reads `!tcp` as "" and `! tcp` as "tcp".
// Only the source text shows the second form.
func rejectLocalTags(fileName string, text []byte, roots []*yaml.Node) error {
	if !bytes.ContainsRune(text, '!') {
		return nil
	}
	linesByNumber := map[int][]rune{}
	for index, line := range lineBreak.Split(string(text), -1) {
		if strings.ContainsRune(line, '!') {
			linesByNumber[index+1] = []rune(line + "\n")
		}
	}
	var checkNodes func([]*yaml.Node) error
	checkNodes = func(nodes []*yaml.Node) error {
		for _, node := range nodes {
			if line := linesByNumber[node.Line]; node.Column < len(line) && line[node.Column-1] == '!' && line[node.Column] != '!' {
				return fmt.Errorf(`%s:%d: "!" starts a YAML tag and does not negate; remove it, or quote the value if it is text`, fileName, node.Line)
			}
			if err := checkNodes(node.Content); err != nil {
				return err
			}
		}
		return nil
	}
	return checkNodes(roots)
}

// IsUnprintable reports whether character is a control or format character, or is unassigned.
func IsUnprintable(character rune) bool { return !unicode.IsGraphic(character) }

// QuoteText returns a value that encodes as text. The library's own choice for text with a line
// break is a block scalar, which loses leading white space or does not parse.
func QuoteText(text string) any {
	if strings.ContainsFunc(text, IsUnprintable) {
		return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: text}
	}
	return text
}
