#include "metrics/metric_set.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

using testing::HasSubstr;

RC_GTEST_PROP(DurationHistogramTest, UsesTheFirstBucketThatHoldsTheDuration, ()) {
  const auto bound_index = *rc::gen::inRange<std::size_t>(0, DurationHistogram::kBoundCount + 2);
  const Duration duration = DurationHistogram().get_upper_bound(bound_index) +
                            Duration(*rc::gen::inRange(-25'000, 25'000));
  std::size_t expected_index = 0;
  while (expected_index < DurationHistogram::kBoundCount &&
         duration > DurationHistogram().get_upper_bound(expected_index)) {
    ++expected_index;
  }
  DurationHistogram histogram;
  histogram.record_duration(duration);
  RC_ASSERT(histogram.counts[expected_index] == 1U);
}

TEST(MetricSetTest, CombinesValuesWithTheSameNameAndLabels) {
  MetricSet metrics;
  DurationHistogram histogram;
  histogram.record_duration(Duration::zero());
  histogram.record_duration(std::chrono::hours(1));
  for (const int value : {5, 2}) {
    metrics.add_counter("calls_total", "Calls.", value, {{"kind", "read"}});
    metrics.add_gauge("replicas", "Replicas.", value, {{"shard", std::to_string(value)}});
    metrics.raise_gauge("longest_seconds", "Longest.", value);
    metrics.add_histogram("wait_seconds", "Waits.", histogram);
  }
  const std::string text = metrics.format_text();
  for (const char* line :
       {"\nbulkhead_calls_total{kind=\"read\"} 7\n", "\nbulkhead_replicas{shard=\"2\"} 2\n",
        "\nbulkhead_longest_seconds 5\n", "\nbulkhead_wait_seconds_bucket{le=\"+Inf\"} 4\n",
        "\nbulkhead_wait_seconds_count 4\n", "\nbulkhead_wait_seconds_sum 7200\n"}) {
    EXPECT_THAT(text, HasSubstr(line));
  }
}

TEST(MetricSetTest, EscapesLabelValues) {
  MetricSet metrics;
  metrics.add_gauge("info", "Information.", 1, {{"name", "a\"} 2\nb"}});
  EXPECT_THAT(metrics.format_text(), HasSubstr(R"({name="a\"} 2\nb"} 1)"));
}

}  // namespace
}  // namespace bulkhead
