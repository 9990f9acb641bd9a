# A sick zone filled the queue to Vault

**Found by** an independent tester. While 1,600 callers repeated their attaches in a zone without servers, an encrypted attach in a healthy zone took 2.8 s.

**Cause.** All zones shared one queue and 16 connections, and each repetition unwraps the key again.

**Fix.** Each zone has its own queue, connections and limits. Vault may therefore see 16 connections for each zone and instance.

**Test.** `test_waiting_key_calls_of_one_zone_delay_no_other_zone`.
