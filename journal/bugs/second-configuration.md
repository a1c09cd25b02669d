# A second configuration lost all slots

**Found by:** An independent test of the public interfaces, by a model: `public/second_configuration_loses_all_slots`.

**Symptom:** A relay with the default name and another file marked the slots of a running deployment lost.

**Cause:** Only a running relay of another name prevented a new bootstrap.

**Fix:** A relay without the claimed bootstrap's data also waits while another of its name polls the database, or a slot is not in its
configuration.

**Test:** `TestEmptyRelayKeepsSlotsOfOtherConfiguration`, and the script.

**Cost:** Availability: a sole relay that lost its disk waits for drop of unconfigured slots.
