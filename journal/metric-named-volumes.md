# A metric named volumes

**Found by** a tester of the operator's tools. `zone_expected_stall_seconds` had the label `volume`, although a monitor's key must reveal no volume.

**Cause.** The label was added so that the alert could name the volume.

**Fix.** The metric is the zone's longest expected stall. The runbook names the command that lists the volumes, which needs an operator's token.

**Cost.** The alert no longer names a volume, and fires if any volumes have had a long stall for an hour, not one and the same.

**Test.** `test_no_metric_of_placement_names_a_volume`.
