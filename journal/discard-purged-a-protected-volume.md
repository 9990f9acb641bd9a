# `rebuild discard-volume` purged a protected volume

**Found by** a tester of the operator's tools, with a volume that was unconfirmed only because its mirror was stopped.

**Cause.** The discard does not pass through the rules of a delete, and had no check of its own.

**Fix.** The call is refused for a protected volume. The rebuild that it resumes checks again, because its reports may be the first to show the protection.
A record without members is exempt, since it can be neither accepted nor unprotected.

**Cost.** The operator accepts, unprotects and deletes such a volume instead.

**Test.** `RebuildTest.DiscardsNoProtectedVolume`.
