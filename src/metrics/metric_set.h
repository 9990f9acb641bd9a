#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/duration_histogram.h"

namespace bulkhead {

// The values of one scrape. Names get the prefix "bulkhead_". Values with the same name and labels
// are combined, so that the number of series does not depend on the number of threads.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  template <typename Number>
  void add_counter(std::string_view name, std::string_view help, Number value,
                   const Labels& labels = {}) {
    get_series(prometheus::MetricType::Counter, name, help, labels).counter.value +=
        static_cast<double>(value);
  }
  template <typename Number>
  void add_gauge(std::string_view name, std::string_view help, Number value,
                 const Labels& labels = {}) {
    get_series(prometheus::MetricType::Gauge, name, help, labels).gauge.value +=
        static_cast<double>(value);
  }
  // Keeps the highest `value`, which must not be negative.
  void raise_gauge(std::string_view name, std::string_view help, double value);
  void add_histogram(std::string_view name, std::string_view help,
                     const DurationHistogram& histogram, const Labels& labels = {});

  // Makes the process unhealthy.
  void add_problem(std::string description) {
    if (std::ranges::count(problems_, description) == 0)
      problems_.push_back(std::move(description));
  }
  [[nodiscard]] const std::vector<std::string>& get_problems() const { return problems_; }

  // In Prometheus's text format.
  [[nodiscard]] std::string format_text() const;

 private:
  prometheus::ClientMetric& get_series(prometheus::MetricType type, std::string_view name,
                                       std::string_view help, const Labels& labels);

  std::vector<prometheus::MetricFamily> families_;
  std::vector<std::string> problems_;
};

}  // namespace bulkhead
