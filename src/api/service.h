#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "api/backup_claimer.h"
#include "api/call.h"
#include "api/rejection_pacer.h"
#include "api/router.h"
#include "http/server.h"

namespace bulkhead {

struct ApiOptions {
  std::vector<ZoneAddresses> zones;  // At least one.
  std::size_t max_connection_count = 16'000;
  // Receives one JSON object for each authenticated call that could change something.
  absl::AnyInvocable<void(std::string)> write_audit_record;
  BackupJobOptions backups;
  KeyService key_service;
};

// Routes, authenticates and audits the requests of one API instance.
class ApiService {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(5);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(10);

  ApiService(Runtime& runtime, Network& network, TokenKeys keys, ApiOptions options);

  void handle_request(HttpRequest request, HttpResponder responder);
  // Empty if the request has no valid token.
  [[nodiscard]] std::string resolve_tenant(const HttpRequest& request) const;
  void set_keys(TokenKeys keys) { context_.keys = std::move(keys); }
  KeyService& get_key_service() { return context_.key_service; }
  RevocationList& get_revocations() { return *context_.revocations; }

  [[nodiscard]] const TokenKeys& get_keys() const { return context_.keys; }
  [[nodiscard]] const ZoneClients& get_zones() const { return context_.zones; }
  [[nodiscard]] const KeyService& get_key_service() const { return context_.key_service; }
  // By HTTP status.
  [[nodiscard]] const auto& get_response_counts() const { return response_counts_; }

 private:
  Status start_call(const Route& route, const CallPointer& call);
  [[nodiscard]] Result<TokenClaims> authenticate_request(const HttpRequest& request) const;
  void finish_call(const RoutedCall& call, Result<HttpResponse> result, HttpResponder responder);
  void audit_call(const RoutedCall& call, int http_status);

  ApiContext context_;
  std::list<BackupClaimer> backup_claimers_;
  Router router_ = create_api_router();
  RejectionPacer pacer_;
  std::map<int, std::uint64_t> response_counts_;
  absl::AnyInvocable<void(std::string)> write_audit_record_;
};

}  // namespace bulkhead
