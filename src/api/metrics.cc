#include "api/metrics.h"

namespace bulkhead {

void collect_api_metrics(const ApiService& service, MetricSet& metrics) {
  for (const auto& [status, count] : service.get_response_counts()) {
    metrics.add_counter("api_responses_total", "Responses to routed calls.", count,
                        {{"code", std::to_string(status)}});
  }
  const KeyService& key_service = service.get_key_service();
  metrics.add_counter("api_key_calls_total", "Wraps and unwraps of data keys.",
                      key_service.get_call_count());
  metrics.add_counter("api_failed_key_calls_total", "Those that failed, also for a missing key.",
                      key_service.get_failed_call_count());
  metrics.add_gauge("api_replaced_wrapping_keys",
                    "Keys that have left the key file without being retired.",
                    key_service.count_replaced_keys());
  for (const auto& [zone_name, zone] : service.get_zones()) {
    for (const auto& [gate_name, gate] : zone.list_gates()) {
      const MetricSet::Labels labels{{"zone", zone_name}, {"bulkhead", std::string(gate_name)}};
      const Bulkhead& bulkhead = gate->get_bulkhead();
      metrics.add_counter("api_shed_calls_total", "Calls that a bulkhead refused.",
                          gate->get_shed_count(), labels);
      metrics.add_gauge("api_calls_in_flight", "Calls that wait for the zone's reply.",
                        bulkhead.get_in_flight_count(), labels);
      metrics.add_gauge("api_queued_calls", "Calls that wait for admission.",
                        bulkhead.get_queue_length(), labels);
      metrics.add_gauge("api_circuit_open", "Whether the bulkhead refuses all calls but probes.",
                        bulkhead.is_circuit_open(), labels);
      metrics.add_histogram("api_call_duration_seconds",
                            "Of admitted calls, from submission to the zone's reply or a timeout.",
                            gate->get_durations(), labels);
    }
  }
}

}  // namespace bulkhead
