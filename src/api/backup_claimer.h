#pragma once

#include <map>

#include "api/backup_jobs.h"
#include "api/zone_client.h"

namespace bulkhead {

// Claims one zone's due backups from its controller, and runs each as a job of this instance.
class BackupClaimer {
 public:
  BackupClaimer(Runtime& runtime, ZoneClient& zone, BackupJobs& jobs, const TokenKeys& keys);

 private:
  void send_poll();
  void start_job(const pb::BackupClaim& claim);
  void record_outcome(std::uint64_t claim_id, const Status& status);

  Runtime& runtime_;
  ZoneClient& zone_;
  BackupJobs& jobs_;
  const TokenKeys& keys_;
  std::map<std::uint64_t, std::string> job_ids_;  // By claim.
  std::map<std::uint64_t, std::string> errors_;   // Of the ended claims, until they are reported.
  Timer timer_{runtime_};                         // Pending unless a call is in flight.
};

}  // namespace bulkhead
