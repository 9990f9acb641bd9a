# `BulkheadAgentDown` ended while the agent was down

**Found by** a tester of the operator's tools.

**Cause.** The rule needs the agent's last count of attachments, and looked back one hour for it.

**Fix.** Once that sample is too old, the alert's own series takes its place. A longer range would only have moved the end.
An agent that returns without attachments and fails again raises nothing.

**Cost.** The alert for a lost host lasts until the host is removed from Prometheus's targets.

**Test.** "an agent that stays down" in `deploy/alerts_test.yml`.
