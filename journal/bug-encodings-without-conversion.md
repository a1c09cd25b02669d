# Open: two encodings without a direct conversion do not replicate

Found by an independent test of the decoder, by a model: `decoder/encodings_without_direct_conversion_block`.

**Symptom.** From WIN1252 to LATIN1, the subscription is `blocked` before its first row.

**Cause.** The applier sets `client_encoding` to the publisher's encoding, and PostgreSQL converts few pairs without UTF8.

**Not fixed; no fix was built.** The applier would have to transcode every name, GID and value, including the strings inside binary values. A
subscriber in UTF8 or in the publisher's encoding works.

Two shortcuts were examined. `CREATE DEFAULT CONVERSION` on the subscriber needs a C function, and the built-in ones reject any other pair of encodings.
Sending the bytes without conversion is right only for ASCII, and the strings inside binary values would need the same traversal to prove that.

Two more designs were examined, and not built. A transcoder in the connection needs the type of each binary parameter and `COPY` field, which the
protocol does not carry, and a wrapped socket disables the driver's channel binding. Converting only row values, on a UTF8 session, would mix two encodings in
names, bounds, GIDs, error messages and the keys of `verify` and `repair`; one missed place would turn a refusal into wrong rows.

`check` now names the remedy, as `status` does (`TestCheckNamesTheRemedyForEncodingsWithoutConversion`).
