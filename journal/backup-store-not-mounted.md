# Backups were written where they would disappear

**Found by** reading the code. A create made a missing store directory. Under the API's unit, a store in `/tmp` was thus
made in the private `/tmp`, which systemd deletes. A store whose file system was not mounted was made beneath its mount point.

**Cause.** A missing directory was taken for a new store.

**Fix.** A job of the API never makes a store's directory, and the configuration refuses `/tmp` and `/var/tmp` themselves,
which exist in the private copy. `dev up` makes the directory, as an operator would. The command line still makes one.

That left a store that is its own mount point, which exists and is empty. A marker file would need a command that
initializes a store, and released stores have none. So every command refuses a path in a file system that `/etc/fstab`
lists and that is not mounted, and keeps the store open so that it cannot be unmounted meanwhile. A mount that only a
systemd unit or a script makes is not known this way. With one of those, the store must be a subdirectory of the mount point,
and only the API's jobs are protected.

**Cost.** An operator must create a directory store before its first use.

**Tests.** `test_api_makes_no_directory_for_a_store`, `test_store_is_refused_until_its_file_system_is_mounted`.
