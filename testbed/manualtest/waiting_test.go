package manualtest

import "testing"

func TestWaiting(t *testing.T) {
	t.Parallel()
	setUp := func(expected string) func(*scenario) []string {
		return func(s *scenario) []string {
			s.startUp()
			s.subscriber.MustExec(s.t, "CREATE ROLE application LOGIN; GRANT SELECT ON orders TO application")
			s.environment = append(s.environment, "PUBLISHER="+s.top.Publisher.GetDSN(), "SUBSCRIBER="+s.subscriber.GetDSN()+" user=application")
			return []string{expected}
		}
	}
	runScenarios(t, "docs/waiting.md", map[string]func(*scenario) []string{
		"Wait for a commit":                       setUp(" new\n"),
		"Wait for a prepared transaction":         setUp(" payment_43\n"),
		"Wait across a failover of the publisher": setUp(" shipped\n"),
	})
}
