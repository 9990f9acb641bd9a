#include "metrics/metric_set.h"

#include <prometheus/text_serializer.h>

#include <limits>

namespace bulkhead {

void MetricSet::raise_gauge(std::string_view name, std::string_view help, double value) {
  double& maximum = get_series(prometheus::MetricType::Gauge, name, help, {}).gauge.value;
  maximum = std::max(maximum, value);
}

void MetricSet::add_histogram(std::string_view name, std::string_view help,
                              const DurationHistogram& histogram, const Labels& labels) {
  auto& series = get_series(prometheus::MetricType::Histogram, name, help, labels).histogram;
  series.bucket.resize(histogram.counts.size());
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    cumulative_count += histogram.counts[index];
    series.bucket[index].cumulative_count += cumulative_count;
    series.bucket[index].upper_bound = to_seconds(histogram.get_upper_bound(index));
  }
  series.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  series.sample_count += cumulative_count;
  series.sample_sum += histogram.total_seconds;
}

std::string MetricSet::format_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricSet::get_series(prometheus::MetricType type, std::string_view name,
                                                std::string_view help, const Labels& labels) {
  const std::string full_name = "bulkhead_" + std::string(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {full_name, std::string(help), type});
  }
  const auto series = std::ranges::find(family->metric, labels, &prometheus::ClientMetric::label);
  if (series != family->metric.end()) return *series;
  return family->metric.emplace_back(prometheus::ClientMetric{.label = labels});
}

}  // namespace bulkhead
