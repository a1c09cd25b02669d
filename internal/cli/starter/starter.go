// Package starter writes a first configuration file from a publisher's publications.
package starter

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

//go:embed pgfanout.toml.tmpl
var templateText string

var fileTemplate = template.Must(template.New("").Funcs(template.FuncMap{"quote": quoteValue}).Parse(templateText))

// Options holds the values that the publisher cannot supply.
type Options struct {
	PublisherDSN string
	// SubscriberDSN adds an active subscription to Publications, which may be empty if the publisher
	// has only one. The other publications become subscriptions in comments.
	SubscriberDSN string
	Publications  []string
	RelayAddress  string
}

type subscription struct {
	config.Subscription
	Tables string
	Prefix string // "# " for a subscription in comments
}

// BuildFile returns the text of a configuration file for a publisher with the given schema.
func BuildFile(state *schema.State, options Options) (string, error) {
	var names []string
	for _, published := range state.Publications {
		names = append(names, datum.DecodeText(state, published.Name))
	}
	selected, err := selectPublications(names, options)
	if err != nil {
		return "", err
	}
	var subscriptions []subscription
	if len(selected) > 0 {
		subscriptions = append(subscriptions, subscription{Subscription: config.Subscription{Publications: selected, DSN: options.SubscriberDSN}})
	}
	for _, name := range names {
		if !slices.Contains(selected, name) {
			subscriptions = append(subscriptions, subscription{
				Subscription: config.Subscription{Publications: []string{name}, DSN: "host=HOST port=5432 user=USER dbname=DATABASE"}, Prefix: "# ",
			})
		}
	}
	usedNames := map[string]bool{}
	for index := range subscriptions {
		subscriptions[index].Name = reserveName(usedNames, subscriptions[index].Publications[0])
		if err := subscriptions[index].describeSlice(state); err != nil {
			return "", err
		}
	}
	var text strings.Builder
	err = fileTemplate.Execute(&text, map[string]any{"Options": options, "Subscriptions": subscriptions})
	return text.String(), err
}

func selectPublications(names []string, options Options) ([]string, error) {
	for _, name := range options.Publications {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("publication %q does not exist; the publisher has %q", name, names)
		}
	}
	switch {
	case len(names) == 0:
		return nil, errors.New("the publisher's database has no publication: create one, such as CREATE PUBLICATION everything FOR ALL TABLES")
	case options.SubscriberDSN == "":
		return nil, nil
	case len(options.Publications) > 0:
		return options.Publications, nil
	case len(names) > 1:
		return nil, fmt.Errorf("choose the subscriber's publications with --publication NAME; the publisher has %q", names)
	}
	return names, nil
}

var invalidNamePattern = regexp.MustCompile(`[^A-Za-z0-9_]+`)

// reserveName returns a valid subscription name that is not in usedNames, and adds it.
func reserveName(usedNames map[string]bool, publicationName string) string {
	stem := invalidNamePattern.ReplaceAllString(publicationName, "_")
	name := fmt.Sprintf("%.40s", stem)
	for number := 2; usedNames[name]; number++ {
		name = fmt.Sprintf("%.32s_%d", stem, number)
	}
	usedNames[name] = true
	return name
}

// describeSlice sets Tables.
func (s *subscription) describeSlice(state *schema.State) error {
	const maxListedCount = 6
	names, err := publication.EncodeNames(state, s.Publications)
	if err != nil {
		return err
	}
	targets, err := publication.ResolveSlice(state, names)
	tables := []string{}
	for _, target := range targets[:min(len(targets), maxListedCount)] {
		tables = append(tables, datum.DecodeText(state, target.Table.Name.String()))
	}
	s.Tables = quoteValue(tables)
	if len(targets) > maxListedCount {
		s.Tables += fmt.Sprintf(" and %d more", len(targets)-maxListedCount)
	}
	return err
}

// quoteValue formats a string or a list of strings as JSON, which is also their TOML form.
func quoteValue(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // strings and a strings.Builder cannot fail
	return strings.ReplaceAll(strings.TrimSpace(text.String()), "\x7f", `\u007f`)
}
