// The API's backup jobs. Each instance knows only its own, so these commands ask all.

#include "backup/worker.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"

namespace bulkhead {
namespace {

using nlohmann::json;

Result<json> call_instance(const CliSession& session, const std::string& address,
                           const ApiRequest& request) {
  ClientConfig config = session.config;
  config.api_addresses = {address};
  BULKHEAD_ASSIGN_OR_RETURN(api, ApiClient::create(config, session.api.get_limits()));
  return api->call(request);
}

std::string format_jobs(const json& result) {
  std::vector<Row> rows{{"ID", "TENANT", "STORE", "ACTION", "SUBJECT", "PHASE", "DONE", "TOTAL"}};
  for (const json& job : result.at("jobs")) {
    const json progress = job.at("progress").is_null() ? json::object() : job.at("progress");
    rows.push_back(
        {format_field(job, "id"), format_field(job, "tenant"), format_field(job, "store"),
         format_field(job, "action"), format_field(job, "subject"), format_field(progress, "phase"),
         format_size_field(progress, "done_bytes"), format_size_field(progress, "total_bytes")});
  }
  return fmt::format("{}\nStores: [{}]", rows.size() > 1 ? format_table(rows) : "No jobs.",
                     fmt::join(result.at("stores").get<std::vector<std::string>>(), ", "));
}

Status show_backup_status(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(result, session.api.call({"GET", "/v1/backup-stores"}));
  result.update({{"jobs", json::array()}, {"unreachable_instances", json::array()}});
  for (const std::string& address : session.config.api_addresses) {
    if (const Result<json> list = call_instance(session, address, {"GET", "/v1/backup-jobs"});
        list.ok()) {
      for (const json& job : list->at("jobs")) result["jobs"].push_back(job);
    } else {
      print_note(fmt::format("warning: the jobs of {} are unknown: {}", address,
                             get_message(list.status())));
      result["unreachable_instances"].push_back(address);
    }
  }
  return print_result(session.arguments, result, format_jobs);
}

Status cancel_stored_job(const CliSession& session) {
  const std::string id = session.arguments.get_text("JOB");
  Status failure;
  for (const std::string& address : session.config.api_addresses) {
    const Result<json> job =
        call_instance(session, address, {"DELETE", "/v1/backup-jobs/" + encode_url_component(id)});
    if (job.ok()) {
      return print_result(session.arguments, *job,
                          fmt::format("The state of {} is {}.", id, format_field(*job, "state")));
    }
    if (!absl::IsNotFound(job.status())) failure = job.status();
  }
  BULKHEAD_RETURN_IF_ERROR(failure);
  return make_error(StatusCode::kNotFound,
                    "backup job {:?} was not found\n`bulkhead backup status` lists the jobs.", id);
}

}  // namespace

CommandList list_backup_job_commands() {
  return {make_api_command(
              {"backup status", "List the region's stores and running jobs", "backup status"},
              show_backup_status),
          make_api_command({"backup cancel",
                            "Stop a job of the region. Repeating its command resumes it",
                            "backup cancel job-5f3a9c0e12d4b768",
                            {{"JOB", Parameter::Kind::kRequired, "", "The job's id"}}},
                           cancel_stored_job),
          {"backup run-worker",
           "Run the job on standard input. Only the API calls it",
           "backup run-worker",
           {},
           [](const Arguments&) { return backup::run_worker(); }}};
}

}  // namespace bulkhead
