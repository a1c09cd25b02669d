# A degenerate geometry stopped the subscription, and a type modifier changed an SRID

Found by independent tests of the decoder and of the applier, by a model: `decoder/degenerate_geometry_blocks`,
`applier/geometry_modifier_changes_values`.

**Symptom.** A line with one point was rejected. A point without an SRID was stored with that of the subscriber's column.

**Cause.** `geometry_recv` applies checks that hexadecimal input does not. Extension types were compared by name alone.

**Fix.** Spatial values are sent as hexadecimal text. The subscriber's shape and SRID must each be unrestricted or equal to the publisher's.

**Test.** `degenerate geometry arrives by a copy and by the stream` and `geometry column with another SRID is refused` in
`testbed/compat/testdata/exact_values.txt`.

**Cost.** Twice the bytes to the subscriber and no binary COPY for such tables; the time was not measured. A stricter modifier on the subscriber is
refused.
