# The manual said that an undelete revives no snapshot attachment

A tester of the clients deleted and undeleted a volume while one of its snapshots was attached and idle. The attachment read the
snapshot again, although the manual said that it would not.

**Cause.** The zone keeps no record of these attachments. One ends when its agent learns of the deletion, and a restorable deletion keeps the snapshots' secrets.
The sentence was written after a test that reads during the deletion.

**Fix.** The page was wrong, and now describes both cases. No release had made that promise, and the attachment returns the snapshot's true content.
New secrets were rejected without a trial: a member that missed them would refuse a new attachment for good.

**Cost.** None.

**Test.** None, because the product is unchanged.
