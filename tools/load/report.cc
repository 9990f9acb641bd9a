#include "tools/load/report.h"

#include <algorithm>

namespace bulkhead::load {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxListedViolationCount = 100;

Json describe_waits(const RunRecord& run, const std::vector<Wait>& waits) {
  Json pairs = Json::array();
  for (const Wait& wait : waits) {
    pairs.push_back({run.to_monotonic_seconds(wait.start), run.to_monotonic_seconds(wait.end)});
  }
  return pairs;
}

Json describe_stall(const RunRecord& run, const TenantVolume::Waits& waits) {
  const Wait& longest = waits.log.longest;
  return {
      {"seconds", to_seconds(longest.get_length())},
      {"start", longest.start == Time() ? Json() : Json(run.to_monotonic_seconds(longest.start))},
      {"is_open", !waits.open_starts.empty()},
      {"intervals", describe_waits(run, waits.log.stalls)}};
}

Json describe_volume(const RunRecord& run, const TenantVolume& volume) {
  Json first_acknowledgements(run.marks.size(), nullptr);
  for (std::size_t index = 0; index < volume.first_acknowledgements.size(); ++index) {
    first_acknowledgements[index] = run.to_monotonic_seconds(volume.first_acknowledgements[index]);
  }
  Json result = {{"id", volume.name},
                 {"group", run.groups[volume.group_index]},
                 {"write_count", volume.write_count},
                 {"read_count", volume.read_count},
                 {"skipped_count", volume.skipped_count},
                 {"write_stall", describe_stall(run, volume.write_waits)},
                 {"read_stall", describe_stall(run, volume.read_waits)},
                 {"first_ack_after_mark", std::move(first_acknowledgements)},
                 {"is_read_back", volume.is_read_back}};
  if (run.options.records_every_write) {
    result["writes"] = describe_waits(run, volume.acknowledged_writes);
  }
  return result;
}

Json describe_latency(const LatencyHistogram& latency, std::uint64_t bytes) {
  return {{"count", latency.get_count()},
          {"bytes", bytes},
          {"mean_seconds", to_seconds(latency.get_mean())},
          {"p50_seconds", to_seconds(latency.get_quantile(0.5))},
          {"p99_seconds", to_seconds(latency.get_quantile(0.99))},
          {"p999_seconds", to_seconds(latency.get_quantile(0.999))},
          {"max_seconds", to_seconds(latency.get_quantile(1))}};
}

Json describe_sample(const TimelineSample& sample) {
  return {{"writes", describe_latency(sample.write_latency, sample.written_bytes)},
          {"reads", describe_latency(sample.read_latency, sample.read_bytes)}};
}

// Counts, for each interval and group, the volumes with a write stall that overlaps the interval.
std::vector<std::vector<std::size_t>> count_stalled_volumes(
    const RunRecord& run, const std::vector<const TenantVolume*>& volumes,
    std::size_t interval_count) {
  std::vector counts(interval_count, std::vector<std::size_t>(run.groups.size()));
  const auto get_index = [&run](Time time) {
    return static_cast<std::size_t>((time - run.start) / run.options.sample_interval);
  };
  for (const TenantVolume* volume : volumes) {
    std::size_t index = 0;
    for (const Wait& stall : volume->write_waits.log.stalls) {
      const std::size_t end_index = std::min(get_index(stall.end) + 1, interval_count);
      for (index = std::max(index, get_index(stall.start)); index < end_index; ++index) {
        ++counts[index][volume->group_index];
      }
    }
  }
  return counts;
}

Timeline merge_timelines(const RunRecord& run, const std::vector<const LoadDriver*>& drivers) {
  const std::vector<TimelineSample> empty_interval(run.groups.size());
  Timeline merged((run.stop - run.start) / run.options.sample_interval + 1, empty_interval);
  for (const LoadDriver* driver : drivers) {
    const Timeline& timeline = driver->get_timeline();
    merged.resize(std::max(merged.size(), timeline.size()), empty_interval);
    for (std::size_t index = 0; index < timeline.size(); ++index) {
      for (std::size_t group = 0; group < run.groups.size(); ++group) {
        merged[index][group].merge(timeline[index][group]);
      }
    }
  }
  return merged;
}

Json describe_timeline(const RunRecord& run, const Timeline& timeline,
                       const std::vector<const TenantVolume*>& volumes) {
  const auto stalled_counts = count_stalled_volumes(run, volumes, timeline.size());
  Json intervals = Json::array();
  Time start = run.start;
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    Json groups;
    for (std::size_t group = 0; group < run.groups.size(); ++group) {
      const TimelineSample& sample = timeline[index][group];
      Json& entry = groups[run.groups[group]] = describe_sample(sample);
      entry["writes"]["histogram"] = sample.write_latency.list_buckets();
      entry["reads"]["histogram"] = sample.read_latency.list_buckets();
      entry["stalled_volume_count"] = stalled_counts[index][group];
    }
    intervals.push_back(
        {{"start", run.to_monotonic_seconds(start)}, {"groups", std::move(groups)}});
    start += run.options.sample_interval;
  }
  return intervals;
}

Json summarize_run(const RunRecord& run, const Timeline& timeline,
                   const std::vector<const TenantVolume*>& volumes) {
  TimelineSample total;
  for (const auto& interval : timeline) {
    for (const TimelineSample& sample : interval) total.merge(sample);
  }
  Json summary = describe_sample(total);
  const auto request_count = total.write_latency.get_count() + total.read_latency.get_count();
  const double seconds = to_seconds(run.stop - run.start);
  summary["iops"] = static_cast<double>(request_count) / seconds;
  summary["bytes_per_second"] =
      static_cast<double>(total.written_bytes + total.read_bytes) / seconds;

  std::uint64_t violation_count = 0;
  std::uint64_t unverified_count = 0;
  Duration write_stall{};
  Duration read_stall{};
  for (const TenantVolume* volume : volumes) {
    violation_count += volume->violation_count;
    unverified_count += volume->is_read_back ? 0 : 1;
    write_stall = std::max(write_stall, volume->write_waits.log.longest.get_length());
    read_stall = std::max(read_stall, volume->read_waits.log.longest.get_length());
  }
  summary["violation_count"] = violation_count;
  summary["unverified_volume_count"] = unverified_count;
  summary["max_write_stall_seconds"] = to_seconds(write_stall);
  summary["max_read_stall_seconds"] = to_seconds(read_stall);
  return summary;
}

}  // namespace

Json build_report(const RunRecord& run, const std::vector<const LoadDriver*>& drivers) {
  std::vector<const TenantVolume*> volumes;
  std::uint64_t overrun_count = 0;
  for (const LoadDriver* driver : drivers) {
    for (const TenantVolume& volume : driver->get_volumes()) volumes.push_back(&volume);
    overrun_count += driver->get_overrun_count();
  }
  const Timeline timeline = merge_timelines(run, drivers);
  Json report = {{"format_version", 1},
                 {"start", run.to_monotonic_seconds(run.start)},
                 {"stop", run.to_monotonic_seconds(run.stop)},
                 {"interval_seconds", to_seconds(run.options.sample_interval)},
                 {"summary", summarize_run(run, timeline, volumes)},
                 {"timeline", describe_timeline(run, timeline, volumes)},
                 {"marks", Json::array()},
                 {"violations", Json::array()}};
  report["summary"]["overrun_count"] = overrun_count;
  for (const Time mark : run.marks) report["marks"].push_back(run.to_monotonic_seconds(mark));
  for (const TenantVolume* volume : volumes) {
    report["volumes"].push_back(describe_volume(run, *volume));
    for (const Violation& violation : volume->violations) {
      if (report["violations"].size() == kMaxListedViolationCount) break;
      report["violations"].push_back({{"id", volume->name},
                                      {"time", run.to_monotonic_seconds(violation.time)},
                                      {"message", violation.message}});
    }
  }
  return report;
}

}  // namespace bulkhead::load
