#include "server/metrics.h"

namespace bulkhead {
namespace {

void collect_replica_metrics(Node& node, Time now, MetricSet& metrics) {
  std::array<std::size_t, 4> counts_by_role{};
  std::map<Disposal, std::size_t> kept_counts;
  std::size_t degraded_count = 0;
  std::size_t relayed_count = 0;
  std::uint64_t bad_block_count = 0;
  std::uint64_t conflict_count = 0;
  std::size_t uncompared_count = 0;
  Time first_degraded_at = now;
  Time first_writer_arrival = now;
  for (const auto& [id, images] : node.get_replicas().get_images().get_images()) {
    for (const Replica& image : images) ++kept_counts[image.decide_release()];
  }
  for (const auto& [id, replica] : node.get_replicas().get_replicas()) {
    if (replica.is_cached()) continue;
    ++counts_by_role.at(static_cast<std::size_t>(replica.get_role()));
    if (replica.is_former_member()) ++kept_counts[replica.decide_release()];
    if (replica.is_member()) bad_block_count += replica.get_bad_block_count();
    if (replica.is_member()) conflict_count += node.get_replicas().count_conflicts(replica);
    if (replica.is_intact() ? !replica.is_pair_compared()
                            : replica.is_standby() && !replica.is_copy_compared())
      ++uncompared_count;
    if (replica.is_relayed()) ++relayed_count;
    if (!replica.is_degraded()) continue;
    ++degraded_count;
    first_degraded_at = std::min(first_degraded_at, *replica.get_degraded_at());
    first_writer_arrival = std::min(first_writer_arrival,
                                    node.get_clients().get_writer_arrival(replica).value_or(now));
  }
  for (const auto& [role, name] : {std::pair{ReplicaRole::kPrimary, "primary"},
                                   {ReplicaRole::kMirror, "mirror"},
                                   {ReplicaRole::kCandidate, "candidate"},
                                   {ReplicaRole::kFormerMember, "retained"}}) {
    metrics.add_gauge("server_replicas", "Replicas on this server.",
                      counts_by_role.at(static_cast<std::size_t>(role)), {{"role", name}});
  }
  for (const auto& [disposal, name] : {std::pair{Disposal::kKeepUnconfirmed, "unconfirmed"},
                                       {Disposal::kKeepMissingBlocks, "missing_blocks"},
                                       {Disposal::kKeepLaterWrites, "later_writes"},
                                       {Disposal::kKeepOtherHistory, "other_history"}}) {
    metrics.add_gauge("server_kept_copies",
                      "Former members that may hold data that the members lack.",
                      kept_counts[disposal], {{"reason", name}});
  }
  metrics.add_counter("server_purged_kept_copies_total",
                      "Kept copies with writes that the members lacked, which a purge has deleted.",
                      node.get_replicas().get_purged_copy_count());
  metrics.add_gauge("server_cached_copies",
                    "Outdated copies in free space, which a later copy can continue.",
                    node.get_replicas().get_space().get_cached_ids().size());
  metrics.add_gauge("server_bad_blocks", "Blocks of members that are known to be bad.",
                    bad_block_count);
  metrics.add_gauge("server_conflicts",
                    "Blocks and snapshots in which a member differs from its peer.",
                    conflict_count);
  metrics.add_gauge("server_uncompared_replicas",
                    "Members and standbys whose checksums have yet to be compared.",
                    uncompared_count);
  metrics.add_gauge("server_degraded_replicas", "Replicas that are out of sync with their peer.",
                    degraded_count);
  metrics.add_gauge("server_relayed_replicas", "Replicas that reach their peer through a client.",
                    relayed_count);
  metrics.add_counter("server_relayed_bytes_total", "Bytes charged to the budget for relays.",
                      node.get_relays().get_relayed_bytes());
  metrics.raise_gauge("server_longest_exposure_seconds",
                      "The longest time for which a replica has been out of sync with its peer.",
                      to_seconds(now - first_degraded_at));
  metrics.raise_gauge("server_longest_write_stall_seconds",
                      "The age of the oldest write that waits for a second replica.",
                      to_seconds(now - first_writer_arrival));
}

void collect_credit_metrics(Node& node, MetricSet& metrics) {
  const CreditManager& credits = node.get_credits();
  metrics.add_gauge(
      "server_committed_bytes",
      "The physical space that members and unfinished copies store or hold as credit.",
      node.get_replicas().get_space().compute_committed_bytes());
  metrics.add_gauge("server_pairs_waiting_for_space",
                    "Primaries with a write for which a member's disk has no room.",
                    credits.list_waiting_ids().size());
  metrics.add_counter("server_credit_requests_total", "Requests to mirrors to change their credit.",
                      credits.get_request_count());
  metrics.add_counter("server_awaited_credit_requests_total", "Those for which a write waited.",
                      credits.get_awaited_request_count());
}

void collect_request_metrics(const RequestStatistics& statistics, const char* operation,
                             MetricSet& metrics) {
  const MetricSet::Labels labels{{"operation", operation}};
  metrics.add_counter("server_requests_total", "Tenant requests answered.", statistics.count,
                      labels);
  metrics.add_counter("server_request_bytes_total", "Data bytes of the tenant requests answered.",
                      statistics.bytes, labels);
  metrics.add_histogram("server_request_duration_seconds",
                        "From arrival to reply, for a sample of the tenant requests.",
                        statistics.sampled_durations, labels);
}

void collect_repair_metrics(const Repairer& repairer, MetricSet& metrics) {
  metrics.add_counter("server_repaired_blocks_total",
                      "Blocks that this disk has lost, replaced with another replica's.",
                      repairer.get_own_repaired_count());
  metrics.add_counter("server_lost_blocks_total", "Repairs that found both replicas' blocks bad.",
                      repairer.get_lost_count());
  metrics.add_gauge("server_pending_repairs", "Bad blocks that wait for the peer.",
                    repairer.get_pending_count());
}

void collect_stream_metrics(const StreamPool& streams, MetricSet& metrics) {
  metrics.add_counter("server_streamed_bytes_total", "Data bytes sent to standbys from memory.",
                      streams.get_sent_bytes());
  metrics.add_gauge("server_stream_queue_bytes", "Writes that wait in memory for their standbys.",
                    streams.get_queued_bytes());
  metrics.add_counter("server_stream_overflows_total",
                      "Standbys that fell too far behind, and returned to passes.",
                      streams.get_overflow_count());
}

void collect_scrub_metrics(const Scrubber& scrubber, MetricSet& metrics) {
  metrics.add_counter("server_scrubbed_bytes_total", "Read by scrub passes and audits.",
                      scrubber.get_read_bytes());
  metrics.add_counter("server_scrub_passes_total", "Completed scrub passes of all shards.",
                      scrubber.get_pass_count());
  metrics.raise_gauge("server_scrub_overdue_seconds",
                      "How long a scrub pass has exceeded twice the time that its data needs.",
                      to_seconds(scrubber.get_overdue_time()));
}

}  // namespace

void collect_shard_metrics(Shard& shard, Time now, MetricSet& metrics) {
  metrics.add_histogram("server_disk_duration_seconds", "Of disk reads, writes and flushes.",
                        shard.get_disk().get_durations());
  metrics.raise_gauge("server_longest_disk_wait_seconds",
                      "The age of the oldest disk operation that has not completed.",
                      to_seconds(shard.get_disk().get_longest_wait(now)));
  if (shard.get_disk().is_full()) metrics.add_problem("the disk's file system is full");
  if (shard.get_disk().is_slow(now)) metrics.add_problem("the disk is slow");
  Node* node = shard.get_node();
  if (node == nullptr) return metrics.add_problem("the store is being opened");
  if (!node->get_lease().is_valid(now)) metrics.add_problem("no lease from the controller");
  if (node->is_disk_unlinked()) metrics.add_problem("the disk's file has been deleted");
  metrics.add_gauge("server_unlinked_shards", "Shards whose data file has been deleted.",
                    node->is_disk_unlinked() ? 1 : 0);

  metrics.add_gauge("server_capacity_bytes", "Space for replicas.",
                    shard.get_store()->get_nominal_capacity());
  metrics.add_gauge("server_provisioned_bytes",
                    "The sum of the sizes of all replicas but cached copies.",
                    node->get_replicas().get_space().compute_reported_bytes());
  collect_credit_metrics(*node, metrics);
  collect_replica_metrics(*node, now, metrics);
  collect_request_metrics(node->get_clients().get_read_statistics(), "read", metrics);
  collect_request_metrics(node->get_clients().get_write_statistics(), "write", metrics);
  metrics.add_histogram(
      "server_write_stall_seconds",
      "Ended waits of at least 0.5 s in which a volume had no write acknowledged.",
      node->get_activity().get_stall_durations());
  collect_repair_metrics(node->get_repairer(), metrics);
  collect_stream_metrics(node->get_copies().get_streams(), metrics);
  collect_scrub_metrics(node->get_scrubber(), metrics);
}

}  // namespace bulkhead
