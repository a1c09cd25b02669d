package config

import (
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestMistypedDSNKeepsThePasswordOutOfPrintedValues(t *testing.T) {
	dsns := []string{
		" postgres://u:secret@h/db?sslmode=disable", "jdbc:postgresql://h/db?user=u&password=secret", "postgress://u:secret@h/db?sslmode=disable",
		"dbname=postgres://u:secret@h/db", "host=u:secret@h", "Host=h;Username=u;Password=secret", "host=h,user=u,password=secret",
		"password=my secret host=h", "postgres://h/db&password=secret", "postgres://h/db?user=u?password=secret",
		"postgres://h/db?password=a&secret=1", "password=my secret==",
	}
	for _, keyword := range []string{"host", "port", "user", "dbname", "options", "sslmode", "sslrootcert", "service"} {
		dsns = append(dsns, keyword+"= password=secret")
	}
	for _, special := range []string{"@", "/", "?", "#", ":", "@?", "?@", "/?", "@/", ",", " ", "%", "&"} {
		dsns = append(dsns, "postgres://u:12"+special+"secret@h:5432/db", "postgres://u:12"+special+"secret@h/db?sslmode=disable")
	}
	for _, dsn := range dsns {
		parsed, err := ParseDSN(dsn)
		printed := fmt.Sprint(err)
		if err == nil {
			printed = fmt.Sprint(parsed.User, parsed.Database, parsed.RuntimeParams)
			for _, target := range listTargets(parsed) {
				printed += target.Host
			}
		}
		if strings.Contains(printed, "secret") {
			t.Errorf("%q: the password is in %s", dsn, printed)
		}
	}
}

func TestParseDSNAcceptsSpecialCharacters(t *testing.T) {
	for _, dsn := range []string{
		" postgres://me%40corp:p%40ss=%2F@h/db\n", "postgres://h/db?user=me@corp&password=p@ss%3D/", "host=h user=me@corp password='p@ss=/' dbname=db",
		"user=me@corp password=p@ss=/ dbname=db options='-c app.audit_bypass=on' application_name=pgfanout:s@host1",
	} {
		if parsed, err := ParseDSN(dsn); err != nil || parsed.User != "me@corp" || parsed.Password != "p@ss=/" || parsed.Database != "db" {
			t.Errorf("%q: result %+v, error %v", dsn, parsed, err)
		}
	}
}

func TestClientKeywordsDoNotReachTheServer(t *testing.T) {
	parsed, err := ParseDSN("host=a,b hostaddr=192.0.2.1,192.0.2.2 keepalives_idle=30 gssencmode=disable fallback_application_name=x " +
		"ssl_min_protocol_version=TLSv1.3 work_mem=1MB")
	if err != nil {
		t.Fatal(err)
	}
	addresses, err := parsed.LookupFunc(t.Context(), "b")
	if expected := map[string]string{"application_name": "x", "work_mem": "1MB"}; err != nil || !maps.Equal(parsed.RuntimeParams, expected) ||
		!slices.Equal(addresses, []string{"192.0.2.2"}) || parsed.TLSConfig.MinVersion != tls.VersionTLS13 {
		t.Errorf("settings %v, addresses of b %v, minimum TLS version %x, error %v", parsed.RuntimeParams, addresses, parsed.TLSConfig.MinVersion, err)
	}
	for _, keyword := range []string{"sslcrl", "gssencmode", "hostaddr", "ssl_max_protocol_version"} {
		if err := CheckDSN("host=a " + keyword + "=require"); err == nil || !strings.Contains(err.Error(), keyword) {
			t.Errorf("expected an error that names %s, actual %v", keyword, err)
		}
	}
}
