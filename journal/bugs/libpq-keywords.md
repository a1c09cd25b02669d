# Client keywords of libpq were sent to the server

**Found by** an independent test of the operator's commands, by a model (`operator/dsn_rejects_libpq_keywords`).

**Symptom.** With `hostaddr`, `keepalives` or `gssencmode`, every connection failed with "unrecognized configuration parameter".

**Cause.** The driver treats each keyword that it does not know as a setting.

**Fix.** `config.ParseDSN` implements them, or refuses by name those that ask for a protection that the driver lacks, such as
`sslcrl`.

**Test.** `TestClientKeywordsDoNotReachTheServer`.

**Cost.** None.
