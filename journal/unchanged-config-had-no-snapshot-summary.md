# A config that had not changed since the upgrade had no snapshot summary

A tester of the operator's tools found this. A snapshot was deleted under 0.3.0, after a backup of etcd. The zone was upgraded and reached feature level 3. A restore of that backup then listed the snapshot as unavailable.

**Cause.** The controller adds the summary when it sends a config. Neither a registration with the current version nor the rise of the feature level sent one.

**Fix.** A node that registers with a stored level below 3 gets the configs of its volumes that have had snapshots. So does every connected node when the level rises, which covers the configs that were too large for a summary before.

**Second fix.** A server of 0.3.0 ignores a config of over 3,250 bytes, so such a config has no summary until level 3. A deletion nevertheless reported success once the members had stored that config.
It is now `pending` until the config carries the summary. It still takes effect and frees its space. A refusal would have kept a tenant from ending a wait for snapshot space.
`SummaryUpgradeTest.DeletionIsPendingUntilTheConfigCanHoldTheSummary` shows it.

**Still open.** Two cases remain. What follows is an argument, and nothing was built for them.

- A controller of 0.3.0 confirms a deletion, or sends a later config, without a summary. If it also rebuilds, only released code runs. For a later controller, compare two histories in which
  a server with the snapshot is away and the members lack it. In one the snapshot was deleted, and in the other the members were copied and have yet to fetch it. The backup is the same, and
  a config's version grows with any call, so the reports can be the same too. Dropping the snapshot would delete its last copy in the second history, and no server that could end a wait knows more.
  The snapshot is therefore listed, and the tenant can delete it again. `SummaryUpgradeTest.DeletionUnderAnEarlierControllerIsExpectedToBeUndone` is the expected failure.
- The config grows beyond 3,250 bytes after the deletion has succeeded. A server of 0.3.0 stores only its latest config, and names and addresses alone can take most of those bytes.
  The growth can be a cutover to a server with longer addresses, or a fence. Refusing those until the upgrade ends would leave the volume with one copy, or with two writers.
  Servers that are upgraded could store the summary, but the controllers are upgraded before any server. `SummaryUpgradeTest.LargeConfigIsExpectedToLackTheSummaryAtLevel2` is the expected failure.

**Tests.** `SummaryUpgradeTest.RegistrationAddsTheSummaryToAnUnchangedConfig` and `SummaryUpgradeTest.RiseOfTheLevelAddsTheSummaryToAnUnchangedConfig`.

**Cost.** Below level 3, each registration compares the node's versions one by one instead of by their digest, and resends those configs. A server stores only one that differs.
