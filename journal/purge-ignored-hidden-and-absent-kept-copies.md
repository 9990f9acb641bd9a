# An automatic purge ignored hidden kept copies, and those of a server that is down

A tester of the core found this. A server had set aside a copy with acknowledged writes, and its replica had since become an unconfirmed former member. The tenant deleted the volume, and
creates filled the zone. The controller purged the volume for space, with no `copy_purged` event. The tester also saw that a new leader lists no kept copy of a server that is down.

**Cause.** A server reported one copy of a volume, its replica first, and the controller judged only that copy's reason. It also kept the reports only in memory.

**Fix.** A report includes the hidden copies. They prevent an automatic purge, each gets an event if the owner purges the volume, and `volume explain` counts them. The node's record in etcd lists
the pairs of which it has kept writes, so every later leader knows them. An entry stays while the copy is unconfirmed, as it is just after a restart of its server.

Listing the hidden copies as entries of their own was rejected: every promotion from such a server would have needed a selector.

**Limit.** The controller knows only of copies that a server has reported. A server that has been down since it left the pair has reported none, [which was fixed later](purge-ignored-a-copy-that-was-never-reported.md).

**Tests.** `KeptCopiesTest.HiddenCopyPreventsAnAutomaticPurge`, `KeptCopiesTest.CopyOnAServerThatIsDownPreventsAnAutomaticPurgeInTheNextTerm` and `KeptCopiesTest.DiscardAllowsAnAutomaticPurgeAgain`.

**Cost.** One write to etcd whenever a node's list changes. Such a deleted volume keeps its space until the server returns and the copy is discarded, the server is removed by force, or the owner purges the volume.
