# An overwritten key file destroyed the last wrapping key

**Found by** an independent tester, who followed "After a loss of the pki directory". `region generate` in a new directory created a new `wrapping.key`
without a message, and copying the hosts' files replaced the last copy of the old one. No encrypted volume could be attached again.

**Cause.** The only guard compared the region's file with its copies in the same directory, which was lost too.

**Fix.** The API keeps a copy of the file in its state directory. A key that leaves the file is retired only if a newer key remains, which is what a rotation does.
Any other missing key moves to `replaced-wrapping.key`, still unwraps, and raises an alert. The runbook now fetches the keys first, and the command always says that it created one.

| Option | Why not |
|---|---|
| A warning alone | An operator or a script can miss it, and the loss shows only at the next attach |
| Keep every key that the API has seen | Removing a line would no longer retire a key, which the manual promises |
| One file for each key version | It changes the layout that deployments copy |

No existing rule covered this copy, because nothing else on an API host outlives its configuration directory.

**Cost.** The API reads three small files each second. An instance without a `state_directory`, or one that has never run this release with the old file, is not protected.

**Tests.** `ReplacedKeysTest`, and `test_api_keeps_the_keys_of_an_overwritten_file`.
