package schemadiff

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

const identifierPattern = `(?:"[^"]*")+|[^\s."']+`

// nextvalPattern captures the schema, which may be absent, and the name of the sequence in a call of nextval with a constant.
var nextvalPattern = regexp.MustCompile(`(?i)\bnextval\s*\([\s(]*'(?:(` + identifierPattern + `)\.)?(` + identifierPattern + `)'`)

// requireNamedSequences creates the missing sequences that a default, or the body of a required function, names in a
// string. The server resolves such a name at each call, and records no dependency.
func (c *comparison) requireNamedSequences() {
	byRelationName := map[string][]*sequence{}
	for _, name := range slices.Sorted(maps.Keys(c.publisher.sequences)) {
		candidate := c.publisher.sequences[name]
		relationName := parseIdentifier(strings.TrimPrefix(name, candidate.Namespace+"."))
		byRelationName[relationName] = append(byRelationName[relationName], candidate)
	}
	requireSequences := func(source string, likelyNamespaces ...string) {
		for _, match := range nextvalPattern.FindAllStringSubmatch(source, -1) {
			for _, expected := range selectByNamespace(byRelationName[parseIdentifier(match[2])], match[1], likelyNamespaces) {
				if !expected.IsIdentity && !c.subscriber.takenNames[expected.Name] {
					c.requireSequence(expected)
				}
			}
		}
	}
	for _, sessionNamespaces := range [][]string{standardNamespaces, c.defaultNamespaces.ofDatabase} {
		for _, expected := range c.tables {
			for _, user := range expected.columns {
				if len(user.sequences) == 0 {
					requireSequences(user.Expression, append([]string{expected.Namespace}, sessionNamespaces...)...)
				}
			}
			for _, required := range expected.listComparedRequirements() {
				requireSequences(required.SQL, required.listLikelyNamespaces(expected.Namespace, sessionNamespaces)...)
			}
		}
		for _, required := range c.domainRequirements {
			requireSequences(required.SQL, required.listLikelyNamespaces("public", sessionNamespaces)...)
		}
	}
}

func (s *sequence) getNamespace() string { return s.Namespace }

// selectByNamespace returns the candidates that a name can denote. Without a namespace, that depends on the writer's
// search_path, so they are those in likelyNamespaces, or all if there are none.
func selectByNamespace[Object interface{ getNamespace() string }](candidates []Object, namespace string, likelyNamespaces []string) []Object {
	selected := slices.DeleteFunc(slices.Clone(candidates), func(candidate Object) bool {
		if namespace != "" {
			return !containsNamespace([]string{namespace}, candidate.getNamespace())
		}
		return !containsNamespace(likelyNamespaces, candidate.getNamespace())
	})
	if len(selected) == 0 && namespace == "" {
		return candidates
	}
	return selected
}

func containsNamespace(namespaces []string, expected string) bool {
	return slices.ContainsFunc(namespaces, func(name string) bool { return parseIdentifier(name) == parseIdentifier(expected) })
}

// parseIdentifier folds only ASCII letters, as the server does in a multibyte encoding.
func parseIdentifier(sql string) string {
	if strings.HasPrefix(sql, `"`) {
		return strings.ReplaceAll(sql[1:len(sql)-1], `""`, `"`)
	}
	name := []byte(sql)
	for index, character := range name {
		if 'A' <= character && character <= 'Z' {
			name[index] += 'a' - 'A'
		}
	}
	return string(name)
}
