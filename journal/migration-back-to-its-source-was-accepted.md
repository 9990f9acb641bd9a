# A migration back to an unfinished one's source was accepted

**Found by** an independent tester. If the source had not detached after a live migration, `attach --migrate` there succeeded, and its writes then waited for ever.

**Cause.** The controller took any attach of the migration's peer for a repetition.

**Fix.** It refuses a migration from the peer that is the source, as it does for a third host. It costs nothing.

**Test.** `test_migration_back_is_refused_until_the_source_has_detached`.
