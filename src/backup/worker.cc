#include "backup/worker.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "backup/requests.h"
#include "common/files.h"

namespace bulkhead::backup {
namespace {

constexpr int kWorkerNiceness = 19;
constexpr std::size_t kWorkerThreadCount = 8;
constexpr RetryLimits kWorkerRetryLimits{.timeout = std::chrono::minutes(2), .retry_count = 100};

void write_output_line(std::string_view kind, const nlohmann::json& value) {
  const std::string text = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (!write_all(STDOUT_FILENO, fmt::format("{} {}\n", kind, text))) std::_Exit(EXIT_FAILURE);
}

// Every action may be interrupted at any point.
void exit_at_end_of_input() {
  char byte = 0;
  while (TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &byte, 1)) > 0) continue;
  std::_Exit(EXIT_FAILURE);
}

Result<S3Options> load_s3_options(const pb::BackupStoreConfig& store) {
  if (store.secret_access_key_path().empty()) return S3Options();
  BULKHEAD_ASSIGN_OR_RETURN(secret, read_secret_file(store.secret_access_key_path()));
  return S3Options{.endpoint = store.endpoint(),
                   .region = store.region(),
                   .access_key_id = store.access_key_id(),
                   .secret_access_key = std::string(absl::StripAsciiWhitespace(secret)),
                   .ca_bundle = store.ca_bundle_path()};
}

Result<nlohmann::json> run_job(const pb::BackupWorkerInput& input) {
  BULKHEAD_ASSIGN_OR_RETURN(s3_options, load_s3_options(input.store()));
  BULKHEAD_ASSIGN_OR_RETURN(
      api, ApiClient::create({{input.api_address()}, input.ca_path(), input.token()},
                             kWorkerRetryLimits));
  const auto report_progress = [](const Progress& progress) {
    write_output_line("progress", {{"phase", progress.phase},
                                   {"done_bytes", progress.done_bytes},
                                   {"total_bytes", progress.total_bytes}});
  };
  // A directory that the API lacks is not the operator's: it is not mounted, or is hidden by the
  // service's private /tmp.
  return run_request(input.request(),
                     {input.store().url(),
                      s3_options,
                      api.get(),
                      list_tls_files(input.credentials_directory()),
                      {.thread_count = kWorkerThreadCount, .on_progress = report_progress},
                      /*may_create_store=*/false});
}

}  // namespace

Status run_worker() {
  pb::BackupWorkerInput input;
  google::protobuf::io::FileInputStream stream(STDIN_FILENO);
  if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(&input, &stream, nullptr)) {
    return absl::InvalidArgumentError(
        "the standard input is not a backup job\nOnly the API runs this command.");
  }
  // The API's calls come first, and a listing is one. Only raising the priority can fail.
  if (input.request().action() != pb::BackupRequest::LIST)
    ::setpriority(PRIO_PROCESS, 0, kWorkerNiceness);
  std::thread(exit_at_end_of_input).detach();
  if (const Result<nlohmann::json> result = run_job(input); result.ok()) {
    write_output_line("result", *result);
  } else {
    write_output_line(fmt::format("error {}", static_cast<int>(result.status().code())),
                      get_message(result.status()));
  }
  return {};
}

}  // namespace bulkhead::backup
