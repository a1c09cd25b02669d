package compat

import (
	"fmt"
	"strings"

	"pgfanout/testbed/topology"
)

// loggedCase is a generated case that can print its statements.
type loggedCase interface {
	getNamespace() string
	formatSQL() string
}

// describeCaseFailure adds the SQL of the case that err names, and the appliers' log lines about it. flags select the round.
func describeCaseFailure[Case loggedCase](err error, top *topology.Topology, flags string, cases []Case) error {
	namespace := caseIndexPattern.FindString(err.Error())
	var details strings.Builder
	for _, subscriber := range top.Subscribers {
		if !strings.Contains(err.Error(), " "+subscriber.Name) {
			continue
		}
		fmt.Fprintf(&details, "-- log of %s, with %v\n", subscriber.Name, subscriber.Keys)
		if namespace == "" {
			details.WriteString(subscriber.Applier.ReadLogTail())
			continue
		}
		for line := range strings.Lines(subscriber.Applier.ReadLog()) {
			if strings.Contains(line, namespace) {
				details.WriteString("-- " + line)
			}
		}
	}
	for _, c := range cases {
		if c.getNamespace() == namespace {
			fmt.Fprintf(&details, "-- to run this case alone: testbed compat %s --rounds 1 --case %s\n%s\n", flags, strings.Trim(namespace, "case_"), c.formatSQL())
		}
	}
	return fmt.Errorf("%w\n%s", err, details.String())
}
