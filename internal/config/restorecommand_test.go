package config

import (
	"strings"
	"testing"
)

func TestRestoreCommandIsValidated(t *testing.T) {
	for keys, expected := range map[string]string{
		"data_directory = '/relay'\nrestore_command = 'cp /secret/%f %p'\ntrusted_archive_lsn = '0/1000'": "",
		"data_directory = '/relay'\nrestore_command = 'cp /secret/%f %%p'":                                "must copy the segment %f to the path %p",
		"data_directory = '/relay one'\nrestore_command = 'cp /secret/%f %p'":                             "cannot receive a file in",
		"data_directory = '/relay one'":                                                                   "",
		"trusted_archive_lsn = 'yes'":                                                                     "trusted_archive_lsn: ",
		"trusted_archive_lsn = true":                                                                      "trusted_archive_lsn: ",
	} {
		_, err := parseConfig("/pgfanout.toml", []byte("[[relay]]\nname = 'relay1'\naddress = '127.0.0.1:7400'\n"+keys))
		if (err == nil) != (expected == "") || err != nil && (!strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%q: expected the error %q, actual %v", keys, expected, err)
		}
	}
}
