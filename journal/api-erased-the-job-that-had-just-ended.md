# The API erased the job that had just ended

**Found by** an independent tester. Once 1,000 tenants had each had a backup job, another tenant's call crashed the API by a use after free, or its command repeated the job for ever.

**Cause.** The tenant with the most results lost one. With one result each, that was the first by name, and so could be the job whose address the caller still held.

**Fix.** A tenant's last 16 results stay for a minute, and ties go to the oldest result.

**Cost.** For a minute, the number of results can exceed 1,000 by 16 for each active tenant.

**Test.** `BackupJobsTest.ResultOutlastsItsCallersReadAmongThousandsOfTenants`.
