# A config that had not changed since the upgrade had no snapshot summary

A tester of the operator's tools found this. A snapshot was deleted under 0.3.0, after a backup of etcd. The zone was upgraded and reached feature level 3. A restore of that backup then listed the snapshot as unavailable.

**Cause.** The controller adds the summary when it sends a config. Neither a registration with the current version nor the rise of the feature level sent one.

**Fix.** A node that registers with a stored level below 3 gets the configs of its volumes that have had snapshots. So does every connected node when the level rises, which covers the configs that were too large for a summary before.

**Still open.** A controller of 0.3.0 sends no summary, and a server of that release ignores a config of over 3,250 bytes, so such a config has none until level 3.
`SummaryUpgradeTest.LargeConfigIsExpectedToLackTheSummaryAtLevel2` is the expected failure.

**Tests.** `SummaryUpgradeTest.RegistrationAddsTheSummaryToAnUnchangedConfig` and `SummaryUpgradeTest.RiseOfTheLevelAddsTheSummaryToAnUnchangedConfig`.

**Cost.** Below level 3, each registration compares the node's versions one by one instead of by their digest, and resends those configs. A server stores only one that differs.
