#include "tools/controller_scale/synthetic_reporter.h"

#include "common/check.h"
#include "protocol/timing.h"

namespace bulkhead {

SyntheticReporter::SyntheticReporter(EventLoop& loop, Network& network,
                                     const LeaderOptions& placement,
                                     const pb::NodeDescription& description,
                                     FleetCounters& counters, Handlers handlers)
    : loop_(loop),
      description_(description),
      counters_(counters),
      handlers_(std::move(handlers)),
      encoder_(loop.get_random() | 1),
      // Real node ids are random, which spreads the reports over their interval.
      reports_(loop, NodeId(loop.get_random()), kReportInterval, kSustainedReportRate,
               [this](std::uint64_t number) { send_report(number); }),
      link_(loop, network, placement,
            {.on_connecting = [this] { begin_session(); },
             .on_frame = [this](const Frame& frame) { handle_frame(frame); },
             .on_disconnected =
                 [this](const Status& status) {
                   if (has_reply_) counters_.placement_session_ends.record_end(status);
                   end_session();
                 }}) {}

void SyntheticReporter::start() { link_.start(); }

void SyntheticReporter::stop() {
  link_.stop();
  end_session();
  is_frozen_ = false;
  encoder_.emplace(loop_.get_random() | 1);
  grants_ = {};
}

void SyntheticReporter::freeze() {
  is_frozen_ = true;
  end_session();
}

void SyntheticReporter::mark_changed(PairId id, bool is_urgent) {
  encoder_->mark_changed(id);
  if (is_urgent) reports_.schedule_send();
}

const pb::CopyGrant* SyntheticReporter::find_grant(PairId id) const {
  const auto found = grants_.get_copy_grants().find(id);
  return found == grants_.get_copy_grants().end() ? nullptr : &found->second;
}

void SyntheticReporter::run_with_valid_grants(Callback callback) {
  loop_.get_time() < grants_expire_at_ ? callback() : grant_waiters_.push_back(std::move(callback));
}

void SyntheticReporter::begin_session() {
  if (is_frozen_) return;
  is_first_report_ = true;
  applied_grants_number_ = 0;
  encoder_->begin_session(/*is_with_controller=*/false);
  reports_.start();
}

void SyntheticReporter::end_session() {
  reports_.stop();
  if (std::exchange(has_reply_, false)) --counters_.placement_count;
}

void SyntheticReporter::send_report(std::uint64_t number) {
  pb::NodeToPlacement message;
  pb::NodeReport& report = *message.mutable_report();
  report.set_number(number);
  report.set_applied_grants_number(applied_grants_number_);
  if (std::exchange(is_first_report_, false)) *report.mutable_description() = description_;
  handlers_.fill_report(report);
  encoder_->encode_report({handlers_.describe_pair, handlers_.list_pair_ids}, report,
                          loop_.get_time());
  link_.send(message);
  link_.expect_frame();
  ++counters_.report_count;
  counters_.report_bytes += message.GetCachedSize();
  counters_.report_entry_count += report.degraded_replicas_size() + report.copies_size() +
                                  report.candidates_size() + report.inventory().replicas_size() +
                                  report.inventory().cached_copies_size();
}

void SyntheticReporter::handle_frame(const Frame& frame) {
  if (is_frozen_) return;
  pb::PlacementToNode message;
  BULKHEAD_CHECK(frame.parse_into(message));
  if (message.is_not_leader()) return link_.redirect();
  link_.reset_backoff();
  const pb::Grants& grants = message.grants();
  counters_.grant_bytes += std::ssize(frame.message);
  counters_.grant_entry_count += grants.copies_size();
  const std::optional<GrantDecoder::Difference> difference = grants_.apply_grants(grants);
  BULKHEAD_CHECK(difference.has_value(), "grants {} have an unknown base", grants.number());
  applied_grants_number_ = grants.number();
  const std::optional<Time> sent_at = reports_.find_sending_time(grants.report_number());
  grants_expire_at_ = sent_at ? *sent_at + kGrantTerm : Time::min();
  for (const PairId id : difference->pair_ids) handlers_.on_grant_changed(id);
  if (loop_.get_time() < grants_expire_at_) {
    for (Callback& waiter : std::exchange(grant_waiters_, {})) waiter();
  }
  for (const PairId id : convert_integers<PairId>(grants.evicted_volume_ids()))
    handlers_.on_eviction(id);
  reports_.record_handled_number(get_handled_report_number(grants));
  if (encoder_->apply_grants(grants) || difference->is_any_rate_lowered) reports_.schedule_send();
  if (std::exchange(has_reply_, true)) return;
  link_.keep_spare_connections();
  ++counters_.placement_count;
  ++counters_.first_grant_count;
}

}  // namespace bulkhead
